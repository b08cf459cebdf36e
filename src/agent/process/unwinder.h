// Turns one process's samples into return addresses, with the unwinding tables of its files.
#pragma once

#include <elfutils/libdwfl.h>

#include <functional>

#include "agent/process/symbols.h"

namespace lastin::agent {

class Unwinder {
 public:
  using SymbolsOf = std::function<Symbols&(const std::string& path)>;

  Unwinder(pid_t process, SymbolsOf symbols) : process_(process), symbols_(std::move(symbols)) {}
  Unwinder(const Unwinder&) = delete;
  Unwinder& operator=(const Unwinder&) = delete;

  // Innermost first, as far as they can be found. The first call needs the process to be alive.
  std::vector<timeline::ReturnAddress> unwind(const timeline::Sample& sample);

 private:
  struct Frames {
    std::vector<std::uint64_t> addresses;
    std::uint64_t stack = 0;  // The last one's stack pointer.
    bool whole = false;
    std::size_t after_handler = 0;  // The first frame that a signal made, if any.
  };

  bool read_mappings();
  Frames walk(std::optional<std::uint64_t> frame_pointer);
  Frames guess_frame_pointer(Frames known);
  [[nodiscard]] std::optional<timeline::ReturnAddress> locate(std::uint64_t address) const;
  [[nodiscard]] std::optional<std::uint64_t> word_at(std::uint64_t address) const;

  static const Dwfl_Thread_Callbacks kThread;

  pid_t process_;
  SymbolsOf symbols_;
  std::unique_ptr<Dwfl, void (*)(Dwfl*)> session_{nullptr, dwfl_end};
  std::uint64_t read_at_ns_ = 0;
  const timeline::Sample* sample_ = nullptr;  // These two are for the library's callbacks.
  std::optional<std::uint64_t> frame_pointer_;
};

}  // namespace lastin::agent
