// Tells who made a call that seems to lie inside another on the same thread.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace lastin::mpi {

class Nesting {
 public:
  enum class Kind : std::uint8_t {
    none,      // An error handler threw or jumped out of the other, which is over.
    callback,  // The program's code, which MPI has called.
    library    // MPI itself.
  };

  // Both are a Caller's `stack`. It unwinds, unless it has seen the library make this call before.
  Kind of(const std::uintptr_t* inner, const std::uintptr_t* outer);

 private:
  std::array<std::uint64_t, 512> librarys_{};  // Hashes of calls, each in the place that it gives.
};

// Whether the calling thread is in a signal's handler. It unwinds.
bool is_in_signal_handler();
// Whether its stack has a frame of the exported function of that name. It unwinds.
bool is_called_from(std::string_view function);

}  // namespace lastin::mpi
