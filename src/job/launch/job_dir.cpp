#include "job/launch/job_dir.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <cinttypes>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "job/environment.h"
#include "net/address.h"
#include "os/small_file.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

// The same in processes that mean the same by a process id. Zero if /proc does not tell.
std::uint64_t pid_space() {
  std::error_code unknown;
  const std::string space = fs::read_symlink("/proc/self/ns/pid", unknown);
  return unknown ? 0 : hash_name(host_name() + boot_id() + space);
}

// `own` is new, so its time is the present by the file server's clock.
bool is_abandoned(const fs::path& dir, const struct stat& own, std::uint64_t own_space) {
  std::uint64_t space = 0;
  pid_t launcher = 0;
  struct stat status {};
  if (std::sscanf(dir.filename().c_str(), ".lastin-job-%" SCNx64 "-%d-", &space, &launcher) != 2 ||
      lstat(dir.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) || status.st_uid != own.st_uid) {
    return false;
  }
  if (space != 0 && space == own_space) return kill(launcher, 0) != 0 && errno == ESRCH;
  return std::chrono::seconds(own.st_mtime - status.st_mtime) > JobDir::kLease;
}

void remove_abandoned_beside(const fs::path& own_dir, std::uint64_t own_space) {
  struct stat own {};
  if (stat(own_dir.c_str(), &own) != 0) return;
  std::error_code ignored;
  for (fs::directory_iterator entry(own_dir.parent_path(), ignored);
       entry != fs::directory_iterator(); entry.increment(ignored)) {
    if (is_abandoned(entry->path(), own, own_space)) fs::remove_all(entry->path(), ignored);
  }
}

}  // namespace

JobDir::JobDir(const fs::path& parent, std::string key) : key_(std::move(key)) {
  // The name says whose it is, so that it is never without an owner.
  const std::uint64_t space = pid_space();
  path_ = fs::absolute(parent) / fmt::format(".lastin-job-{:x}-{}-XXXXXX", space, getpid());
  if (mkdtemp(path_.data()) == nullptr) throw std::system_error(errno, std::generic_category());
  remove_abandoned_beside(path_, space);
  try {
    fill();
  } catch (const std::system_error&) {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
    throw;
  }
}

void JobDir::remove_abandoned_in(const fs::path& parent) noexcept try {
  for (const fs::directory_entry& entry : fs::directory_iterator(parent)) {
    if (entry.path().filename().string().starts_with(".lastin-job-")) return void(JobDir(parent));
  }
} catch (const std::exception&) {
  // The next launcher tries again.
}

JobDir::~JobDir() {
  std::error_code ignored;
  if (!path_.empty()) fs::remove_all(path_, ignored);
}

void JobDir::fill() const {
  if (!key_.empty()) put_file(fs::path(path_) / kJobKeyFile, key_);
}

void JobDir::renew(std::chrono::system_clock::time_point now) try {
  if (std::chrono::abs(now - renewed_) < kRenewalPeriod || !make_private_folder(path_)) return;
  checked(utimensat(AT_FDCWD, path_.c_str(), nullptr, 0), "utimensat");
  if (!exists(fs::path(path_) / kJobKeyFile)) fill();
  renewed_ = now;
} catch (const std::system_error&) {
  // The next call tries again.
}

}  // namespace lastin
