#include "job/job_holds.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "job/environment.h"

namespace lastin {
namespace {

Fd open_to_lock(const std::filesystem::path& job_dir) {
  return Fd(open(job_dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

// Each of a script's runs has a byte of its own.
struct flock lock_of(RunId run, short type) {
  const auto byte = static_cast<off_t>(raw(run) / 2);
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1};
}

bool await_release(Deadline deadline, auto is_held) {
  while (is_held()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace

Fd hold_job_open() {
  Fd dir = open_to_lock(variable(kJobDirVariable));
  flock(dir.get(), LOCK_SH | LOCK_NB);
  return dir;
}

Fd hold_run(RunId run) {
  Fd dir = open_to_lock(variable(kJobDirVariable));
  struct flock lock = lock_of(run, F_RDLCK);
  fcntl(dir.get(), F_SETLK, &lock);
  return dir;
}

bool await_job_holders(const std::filesystem::path& job_dir, Deadline deadline) {
  const Fd dir = open_to_lock(job_dir);
  return await_release(
      deadline, [&] { return flock(dir.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK; });
}

bool await_run_holders(const std::filesystem::path& job_dir, RunId run, Deadline deadline) {
  const Fd dir = open_to_lock(job_dir);
  return await_release(deadline, [&] {
    struct flock lock = lock_of(run, F_WRLCK);
    return fcntl(dir.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  });
}

}  // namespace lastin
