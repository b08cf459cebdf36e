// A redo log in unnamed files in memory. It lasts as long as the process that made it, whose
// children write it one after another.
#pragma once

#include <array>
#include <cstdint>

#include "base/redo_log.h"
#include "os/fd.h"

namespace lastin {

// Each call throws std::system_error if the kernel refuses.
class InheritedRedoLog final : public RedoLog {
 public:
  InheritedRedoLog();

  [[nodiscard]] std::string contents() const override;

 private:
  // Which bytes count. It is written last, and is too short for a kill to tear it.
  struct Head {
    std::uint64_t file = 0;
    std::uint64_t bytes = 0;
  };

  void append(std::string_view bytes) override { extend(head(), bytes); }
  void replace(std::string_view bytes) override;
  [[nodiscard]] Head head() const;
  void extend(Head from, std::string_view bytes);

  std::array<Fd, 2> files_;  // Each begins with room for the head, which the first holds.
};

}  // namespace lastin
