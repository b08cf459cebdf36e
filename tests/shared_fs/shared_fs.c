/* Preloaded, it makes all below any folder named shared-fs behave as a network file system at its
 * worst:
 *
 * - flock(), fcntl()'s locks and shared mappings are refused.
 * - A new file cannot be opened or found for a while, except by the process that made it.
 * - A file that is open for reading keeps the size that it had at the open().
 * - What pwrite() has written stays in the process until a sync, and so dies with it.
 */
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

enum { kHiddenMs = 300, kMostFiles = 1024 };

struct Unsynced {
  struct Unsynced* next;
  off_t at;
  size_t size;
  char bytes[];
};

/* By descriptor. The inode tells whether the number has been used again since. */
static _Atomic ino_t opened_inode[kMostFiles];
static _Atomic off_t size_at_open[kMostFiles];
static struct Unsynced* unsynced[kMostFiles];
static _Atomic ino_t made_here[kMostFiles];
static _Atomic unsigned made_count;

static int is_shared(int file) {
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const int saved = errno;
  const int found = file >= 0 && syscall(SYS_readlinkat, AT_FDCWD, link, path, sizeof path - 1) > 0;
  errno = saved;
  return found && strstr(path, "/shared-fs") != NULL;
}

static struct statx status_of(int file) {
  struct statx status = {0};
  syscall(SYS_statx, file, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

static int is_hidden(int file) {
  if (!is_shared(file)) return 0;
  const struct statx status = status_of(file);
  for (int i = 0; i < kMostFiles; i++) {
    if (made_here[i] == status.stx_ino) return 0;
  }
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  const long age_ms = (now.tv_sec - status.stx_btime.tv_sec) * 1000 +
                      (now.tv_nsec - (long)status.stx_btime.tv_nsec) / 1000000;
  return S_ISREG(status.stx_mode) && age_ms < kHiddenMs;
}

static int is_hidden_path(const char* path) {
  const int file = (int)syscall(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
  const int hidden = is_hidden(file);
  if (file >= 0) syscall(SYS_close, file);
  return hidden;
}

static int note_made(int file) {
  if (is_shared(file)) made_here[made_count++ % kMostFiles] = status_of(file).stx_ino;
  return file;
}

static off_t visible_size(int file) {
  const int known = file >= 0 && file < kMostFiles && opened_inode[file] != 0 &&
                    opened_inode[file] == status_of(file).stx_ino;
  return known ? size_at_open[file] : LONG_MAX;
}

static int refuse(int error) {
  errno = error;
  return -1;
}

/* NOLINTBEGIN(readability-inconsistent-declaration-parameter-name) */
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  if (!(flags & O_CREAT) && is_hidden_path(path)) return refuse(ENOENT);
  const int file = REAL(open)(path, flags, mode);
  if (file < 0 || file >= kMostFiles) return file;
  const int reads = (flags & O_ACCMODE) == O_RDONLY && is_shared(file);
  opened_inode[file] = reads ? status_of(file).stx_ino : 0;
  size_at_open[file] = reads ? (off_t)status_of(file).stx_size : 0;
  return flags & O_CREAT ? note_made(file) : file;
}

int mkostemp(char* name, int flags) { return note_made(REAL(mkostemp)(name, flags)); }

int access(const char* path, int mode) {
  return is_hidden_path(path) ? refuse(ENOENT) : REAL(access)(path, mode);
}

FILE* fopen64(const char* path, const char* mode) {
  if (mode[0] != 'r' || !is_hidden_path(path)) return REAL(fopen64)(path, mode);
  errno = ENOENT;
  return NULL;
}

ssize_t pread(int file, void* bytes, size_t size, off_t at) {
  const off_t left = visible_size(file) - at;
  return left <= 0 ? 0 : REAL(pread)(file, bytes, size < (size_t)left ? size : (size_t)left, at);
}

ssize_t pwrite(int file, const void* bytes, size_t size, off_t at) {
  if (file >= kMostFiles || !is_shared(file)) return REAL(pwrite)(file, bytes, size, at);
  struct Unsynced* write = malloc(sizeof *write + size);
  *write = (struct Unsynced){unsynced[file], at, size};
  memcpy(write->bytes, bytes, size);
  unsynced[file] = write;
  return (ssize_t)size;
}

/* The latest first, as a cache may. No test loses power, so no real sync is needed. */
int fdatasync(int file) {
  if (file >= kMostFiles || !is_shared(file)) return REAL(fdatasync)(file);
  for (struct Unsynced* write; (write = unsynced[file]) != NULL; free(write)) {
    if (REAL(pwrite)(file, write->bytes, write->size, write->at) < 0) return -1;
    unsynced[file] = write->next;
  }
  return 0;
}

int flock(int file, int operation) {
  return is_shared(file) ? refuse(ENOSYS) : REAL(flock)(file, operation);
}

int fcntl(int file, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* argument = va_arg(rest, void*);
  va_end(rest);
  const int locks = (command >= F_GETLK && command <= F_SETLKW) ||
                    (command >= F_OFD_GETLK && command <= F_OFD_SETLKW);
  return locks && is_shared(file) ? refuse(ENOLCK) : REAL(fcntl)(file, command, argument);
}

void* mmap(void* at, size_t size, int protection, int flags, int file, off_t offset) {
  if (!(flags & MAP_SHARED) || !is_shared(file)) {
    return REAL(mmap)(at, size, protection, flags, file, offset);
  }
  errno = ENODEV;
  return MAP_FAILED;
}
/* NOLINTEND(readability-inconsistent-declaration-parameter-name) */

/* As programs with large-file support name them. */
int open64(const char*, int, ...) __attribute__((alias("open")));
int fcntl64(int, int, ...) __attribute__((alias("fcntl")));
void* mmap64(void*, size_t, int, int, int, off64_t)
__THROW __attribute__((alias("mmap")));
