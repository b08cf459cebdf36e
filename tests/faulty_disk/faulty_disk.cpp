#include "faulty_disk.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <mutex>

namespace {

// Negative for no limit.
long calls_a_second() {
  const char* path = std::getenv("FAULTY_DISK");
  const int file = path != nullptr ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return -1;
  std::array<char, 32> text{};
  const bool has_text = read(file, text.data(), text.size() - 1) > 0;
  close(file);
  return has_text ? std::strtol(text.data(), nullptr, 10) : -1;
}

int wait_for_turn() {
  static std::mutex one_at_a_time;
  long rate = 0;
  while ((rate = calls_a_second()) == 0) usleep(10'000);
  if (rate < 0) return 0;
  const std::lock_guard turn(one_at_a_time);
  usleep(1'000'000 / rate);
  return 0;
}

template <class... Arguments>
long pass_on(long number, Arguments... arguments) {
  const int error = faulty_disk_hook();
  if (error == 0) return syscall(number, arguments...);
  errno = error;
  return -1;
}

}  // namespace

int (*faulty_disk_hook)() = wait_for_turn;
int (*faulty_read_hook)(int, off_t) = nullptr;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,bugprone-narrowing-conversions)
extern "C" {
ssize_t pread(int file, void* data, size_t size, off_t at) {
  if (const int error = faulty_read_hook != nullptr ? faulty_read_hook(file, at) : 0)
    return errno = error, -1;
  return pass_on(SYS_pread64, file, data, size, at);
}
ssize_t pwrite(int file, const void* data, size_t size, off_t at) {
  return pass_on(SYS_pwrite64, file, data, size, at);
}
int ftruncate(int file, off_t size) noexcept { return pass_on(SYS_ftruncate, file, size); }
[[gnu::alias("pread")]] ssize_t pread64(int, void*, size_t, off_t);
[[gnu::alias("pwrite")]] ssize_t pwrite64(int, const void*, size_t, off_t);
[[gnu::alias("ftruncate")]] int ftruncate64(int, off_t) noexcept;
// No test that uses this loses power, and real syncs would take most of their time.
int fsync(int /*file*/) { return pass_on(SYS_getpid) < 0 ? -1 : 0; }
[[gnu::alias("fsync")]] int fdatasync(int);
int unlink(const char* path) noexcept { return pass_on(SYS_unlinkat, AT_FDCWD, path, 0); }
int remove(const char* path) noexcept {
  return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1;
}
int rename(const char* from, const char* to) noexcept {
  return pass_on(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name,bugprone-narrowing-conversions)
