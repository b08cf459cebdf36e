// Which program or library an address lies in, and whose code that is. Any thread may ask.
#pragma once

#include <cstdint>
#include <string_view>

#include "probe/mpi/preload/slots.h"

namespace lastin::mpi {

class Code {
 public:
  static inline IsMpiLayer* is_mpi_layer = nullptr;  // NOLINT(*-avoid-non-const-global-variables)

  explicit Code(std::uintptr_t address);

  [[nodiscard]] bool file_contains(std::string_view part) const {
    return file_.find(part) != std::string_view::npos;
  }
  [[nodiscard]] std::uint64_t offset() const { return address_ - base_; }
  // Its number in the segment's notes, or 0 if it can have none.
  [[nodiscard]] std::uint16_t module() const;

  [[nodiscard]] bool is_executable() const { return known_ && file_.empty(); }
  [[nodiscard]] bool is_probe() const;
  [[nodiscard]] bool in_mpi_layer() const;
  // The executable, or a library that has been noted as one from which the program calls MPI.
  [[nodiscard]] bool is_programs() const;
  void note_as_programs() const;

 private:
  std::uintptr_t address_;
  std::string_view file_;  // Empty for the program itself.
  std::uintptr_t base_ = 0;
  bool known_ = false;
};

}  // namespace lastin::mpi
