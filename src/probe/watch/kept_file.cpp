#include "probe/watch/kept_file.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include "os/above_standard.h"

namespace lastin::watch {

bool leaves_enough_descriptors(int file) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 && static_cast<rlim_t>(file) < limit.rlim_cur / 2;
}

// The program may have closed all descriptors, and have a file of its own under that number.
bool KeptFile::is_open() const {
  struct stat status {};
  return file_ > 0 && syscall(SYS_fstat, file_, &status) == 0 && status.st_dev == device_ &&
         status.st_ino == inode_;
}

bool KeptFile::open(const char* path) {
  file_ =
      above_standard(static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC)));
  struct stat status {};
  if (syscall(SYS_fstat, file_, &status) != 0) return false;
  device_ = status.st_dev;
  inode_ = status.st_ino;
  return true;
}

void KeptFile::close() {
  if (is_open()) syscall(SYS_close, file_);
  file_ = 0;
}

}  // namespace lastin::watch
