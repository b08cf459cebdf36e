#include "probe/watch/blocked_file.h"

#include <algorithm>

#include "probe/watch/own_threads.h"

namespace lastin::watch {
namespace {

using FilePath = decltype(timeline::Sample::File::path);

// By how their first arguments give the file. Calls on two files, such as rename, are left out.
constexpr std::array kCallsOnDescriptor = {
    SYS_read,   SYS_write,      SYS_pread64,   SYS_pwrite64,  SYS_readv,
    SYS_writev, SYS_preadv,     SYS_pwritev,   SYS_preadv2,   SYS_pwritev2,
    SYS_lseek,  SYS_fsync,      SYS_fdatasync, SYS_ftruncate, SYS_fallocate,
    SYS_fstat,  SYS_getdents64, SYS_flock,     SYS_fcntl};
constexpr std::array kCallsInFolder = {SYS_openat,  SYS_newfstatat, SYS_statx,     SYS_faccessat,
                                       SYS_mkdirat, SYS_unlinkat,   SYS_readlinkat};
constexpr std::array kCallsOnPath = {
#ifdef SYS_open
    SYS_open,    SYS_creat, SYS_stat, SYS_lstat, SYS_access, SYS_mkdir, SYS_unlink, SYS_readlink,
#endif
    SYS_truncate};

FilePath path_of_descriptor(pid_t thread, int descriptor) {
  std::array<char, 64> link{};
  if (descriptor == AT_FDCWD) {
    std::snprintf(link.data(), link.size(), "/proc/self/task/%d/cwd", thread);
  } else {
    std::snprintf(link.data(), link.size(), "/proc/self/task/%d/fd/%d", thread, descriptor);
  }
  FilePath path{};
  const bool whole = readlink(link.data(), path.data(), path.size()) > 0 && path.back() == '\0';
  return whole && path[0] == '/' ? path : FilePath{};
}

FilePath path_in_folder(pid_t thread, int folder, std::uint64_t address) {
  FilePath given{};
  // By the kernel, since the thread may have gone on and unmapped it.
  const std::size_t size = timeline::copy_memory(getpid(), address, given);
  if (strnlen(given.data(), size) == size) return {};
  if (given[0] == '/') return given;
  const FilePath base = path_of_descriptor(thread, folder);
  if (base[0] == '\0' || given[0] == '\0') return base;
  const char* name = given.data();
  while (name[0] == '.' && name[1] == '/') name += 2;
  FilePath path{};
  const int length =
      std::snprintf(path.data(), path.size(), "%s/%s", base[1] == '\0' ? "" : base.data(), name);
  return static_cast<std::size_t>(length) < path.size() ? path : FilePath{};
}

FilePath path_in_call(pid_t thread, const timeline::ThreadPeek::Halt& halt) {
  const auto is_among = [&](const auto& calls) { return std::ranges::count(calls, halt.call) > 0; };
  const auto [first, second] = halt.arguments;
  if (is_among(kCallsOnDescriptor)) return path_of_descriptor(thread, static_cast<int>(first));
  if (is_among(kCallsInFolder)) return path_in_folder(thread, static_cast<int>(first), second);
  return is_among(kCallsOnPath) ? path_in_folder(thread, AT_FDCWD, first) : FilePath{};
}

}  // namespace

timeline::Sample::File file_awaited(pid_t thread, const timeline::ThreadPeek::Halt& halt) {
  timeline::Sample::File file{timeline::cpu_ns_of(thread), path_in_call(thread, halt)};
  // A loop over files comes back to the same call with the same descriptor, but not without
  // running.
  if (file.path[0] != '\0' &&
      (peek_at(thread).halt() != halt || timeline::cpu_ns_of(thread) != file.cpu_ns)) {
    file.path[0] = '\0';
  }
  return file;
}

}  // namespace lastin::watch
