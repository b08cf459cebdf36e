// Preloaded. Pages 4 to 15 of each store.db give EIO, until a repair has put that file aside.
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t pread64(int file, void* data, size_t size, off64_t at) {
  char link[64];
  char path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  char* name = readlink(link, path, sizeof path - 16) > 0 ? strrchr(path, '/') : NULL;
  if (at >= 16384 && at < 65536 && name && strcmp(name, "/store.db") == 0) {
    snprintf(name, 16, "/damaged.db");
    if (access(path, F_OK) != 0) return errno = EIO, -1;
  }
  return syscall(SYS_pread64, file, data, size, at);
}

ssize_t pread(int file, void* data, size_t size, off_t at) { return pread64(file, data, size, at); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
