#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "os/fd.h"

namespace lastin {

// Its ends for reading and for writing, which are closed on exec.
inline std::pair<Fd, Fd> make_pipe(int flags = 0) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | flags), "pipe");
  return {Fd(ends[0]), Fd(ends[1])};
}

}  // namespace lastin
