// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace lastin {

// Moves a new descriptor out of the place of a closed standard input, output or error, which the
// program would write to, or expects to fill. Gives -1 if that fails, or if `file` was.
inline int above_standard(int file) {
  if (file < 0 || file > STDERR_FILENO) return file;
  const bool inherited = (syscall(SYS_fcntl, file, F_GETFD) & FD_CLOEXEC) == 0;
  const long moved =
      syscall(SYS_fcntl, file, inherited ? F_DUPFD : F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  syscall(SYS_close, file);
  return static_cast<int>(moved);
}

}  // namespace lastin
