#include "store/collector/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <tuple>

#include "base/error.h"
#include "net/address.h"
#include "store/collector/sqlite_disk.h"
#include "store/log/channel.h"

namespace lastin {
namespace {

bool is_on_local_disk(const std::filesystem::path& dir) {
  constexpr unsigned kZfsMagic = 0x2fc12fc1;
  constexpr std::array<unsigned, 7> kLocal{
      EXT4_SUPER_MAGIC,      XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, F2FS_SUPER_MAGIC,
      OVERLAYFS_SUPER_MAGIC, TMPFS_MAGIC,     kZfsMagic};
  struct statfs system {};
  return statfs(dir.c_str(), &system) == 0 &&
         std::ranges::count(kLocal, static_cast<unsigned>(system.f_type)) > 0;
}

// This only asks. Taking the lock would make two readers take each other for a launcher.
std::optional<bool> has_lock_on_it(const std::filesystem::path& path) {
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock held = {.l_type = F_WRLCK};
  if (fcntl(file.get(), F_OFD_GETLK, &held) != 0) return std::nullopt;
  return held.l_type != F_UNLCK;
}

// A group may share the folder, but the disks are those of the user who made them.
bool is_anothers(const std::filesystem::path& path) {
  struct stat name {};
  struct stat file {};
  if (lstat(path.c_str(), &name) != 0 || name.st_uid == geteuid()) return false;
  return stat(path.c_str(), &file) != 0 || file.st_uid != name.st_uid ||
         access(path.c_str(), W_OK) != 0;
}

// It outlasts a renaming and a restart, as the device's number does not.
std::string identity_of(const std::filesystem::path& dir) {
  struct statx status {};
  statx(AT_FDCWD, dir.c_str(), 0, STATX_INO | STATX_BTIME, &status);
  return fmt::format("{}-{}.{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace

std::vector<std::string> StoreFolder::addresses() const {
  std::ifstream file(address_file());
  return {std::istream_iterator<std::string>(file), std::istream_iterator<std::string>()};
}

bool StoreFolder::has_disks() const {
  return std::ranges::any_of(all_slots(kReplicas),
                             [&](Slot slot) { return SqliteDisk::exists_in(collector(slot)); });
}

bool StoreFolder::suits_local_collectors() const {
  if (!is_on_local_disk(dir)) return false;
  // A container may forbid what the file system can do.
  std::string name = dir / "trial-XXXXXX";
  const Fd trial(mkostemp(name.data(), O_CLOEXEC));
  struct flock whole = {.l_type = F_RDLCK};
  void* const mapped = mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, trial.get(), 0);
  const bool works = mapped != MAP_FAILED && munmap(mapped, 1) == 0 &&
                     flock(trial.get(), LOCK_SH) == 0 && fcntl(trial.get(), F_SETLK, &whole) == 0;
  unlink(name.c_str());
  return works;
}

void StoreFolder::refuse_unless_writable() const {
  if (!is_on_local_disk(dir)) {
    throw BadInput(fmt::format(
        "{} is not on a local file system, so its locks cannot show that nothing records there; "
        "run this on the machine that has the disk, or on a local copy",
        dir.string()));
  }
  for (const Slot slot : all_slots(kReplicas)) {
    const std::string disk = collector(slot) / kDataFile;
    if (std::ranges::any_of(
            std::array{collector(slot).string(), disk, disk + "-wal", disk + "-shm"},
            is_anothers)) {
      throw BadInput(fmt::format("the collectors of {} are another user's; give another --store",
                                 dir.string()));
    }
  }
}

void StoreFolder::prepare_to_write(Slot slot) const {
  std::filesystem::create_directories(dir);
  refuse_unless_writable();
  std::optional<struct stat> model;
  for (const Slot other : all_slots(kReplicas)) {
    if (struct stat status{}; stat(collector(other).c_str(), &status) == 0) model = status;
  }
  // Only root may give it away.
  if (std::filesystem::create_directory(collector(slot)) && model)
    std::ignore = lchown(collector(slot).c_str(), model->st_uid, model->st_gid);
}

std::string StoreFolder::whereabouts() const {
  return fmt::format("{} {} {} {}\n", boot_id(), host_name(), loopback_id(), identity_of(dir));
}

bool StoreFolder::may_be_a_copy() const {
  std::ifstream file(machine_file());
  std::string word;
  // Launchers before version 0.4 did not name the folder.
  return !(file >> word) || (file >> word >> word >> word && word != identity_of(dir));
}

bool StoreFolder::has_other_loopback() const {
  std::string word;
  return std::ifstream(machine_file()) >> word >> word >> word && word != loopback_id();
}

void StoreFolder::refuse_if_used_elsewhere() const {
  std::string boot;
  std::string host;
  if (!(std::ifstream(machine_file()) >> boot >> host) || boot == boot_id()) return;
  if (!has_launcher()) return;
  throw BadInput(fmt::format(
      "{0} is being recorded into on {1}, and a --store serves one machine at a time; run this on "
      "{1}, wait for that run to end, or use standing --collectors",
      dir.string(), host));
}

bool StoreFolder::has_launcher() const { return has_lock_on_it(launcher_lock()).value_or(false); }

bool StoreFolder::is_deserted() const {
  return !has_lock_on_it(launcher_lock()).value_or(true) && is_on_local_disk(dir);
}

Fd lock_path(const std::filesystem::path& path, int operation) {
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || flock(file.get(), operation) != 0) return {};
  return file;
}

bool still_locks(const Fd& lock, const std::filesystem::path& path) {
  struct stat held {};
  struct stat named {};
  return fstat(lock.get(), &held) == 0 && stat(path.c_str(), &named) == 0 &&
         held.st_ino == named.st_ino && held.st_dev == named.st_dev;
}

}  // namespace lastin
