// Preloaded. While the file $OUTAGE exists, a store.db gives EIO past its first pages.
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
ssize_t pread64(int file, void* data, size_t size, off64_t at) {
  char link[64];
  char path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char* name = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
  const char* outage = getenv("OUTAGE");
  if (at >= 16384 && name && strcmp(name, "/store.db") == 0 && outage && access(outage, F_OK) == 0)
    return errno = EIO, -1;
  return syscall(SYS_pread64, file, data, size, at);
}

ssize_t pread(int file, void* data, size_t size, off_t at) { return pread64(file, data, size, at); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
