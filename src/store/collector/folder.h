// The files of a one-machine store (--store DIR), and the lock on any collector's folder.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/fd.h"
#include "store/log/log.h"

namespace lastin {

struct StoreFolder {
  std::filesystem::path dir;

  [[nodiscard]] std::filesystem::path collector(Slot slot) const {
    return dir / ("collector-" + std::to_string(raw(slot)));
  }
  [[nodiscard]] std::filesystem::path key_file() const { return dir / "key"; }
  // Lists the addresses that the collectors last had, one a line.
  [[nodiscard]] std::filesystem::path address_file() const { return dir / "collectors"; }
  // Empty if the file is missing.
  [[nodiscard]] std::vector<std::string> addresses() const;

  // Whether any of the three has been made.
  [[nodiscard]] bool has_disks() const;
  // Whether collectors of this machine can have the disks. SQLite needs locks and shared mappings,
  // and hides its commits from other machines, so the folder must be on a local file system.
  [[nodiscard]] bool suits_local_collectors() const;

  // Throws BadInput if a lock taken here might not keep out a writer that has the folder by another
  // way, or if the disks are another user's.
  void refuse_unless_writable() const;
  // Whoever would write a disk calls this first, and then takes the lock on the slot's folder.
  // It makes that folder, or throws likewise.
  void prepare_to_write(Slot slot) const;

  // Each launcher that records here holds two shared locks on it: flock()'s, by which the first
  // knows that it is the first, and fcntl()'s, which readers can ask about.
  [[nodiscard]] std::filesystem::path launcher_lock() const { return dir / "launchers"; }
  // Holds what whereabouts() gave for the latest of them.
  [[nodiscard]] std::filesystem::path machine_file() const { return dir / "machine"; }
  [[nodiscard]] std::string whereabouts() const;
  // That launcher recorded into another folder. Whoever copied it may be doing so again.
  [[nodiscard]] bool may_be_a_copy() const;
  // That launcher's collectors listen on a loopback network that is not this process's.
  [[nodiscard]] bool has_other_loopback() const;
  // Throws BadInput while a launcher on another machine is seen to record here. A network's file
  // system may show its latest commits late.
  void refuse_if_used_elsewhere() const;
  [[nodiscard]] bool has_launcher() const;
  // It surely has none. Then all runs on the disks are over, since the next has another key.
  [[nodiscard]] bool is_deserted() const;
};

// Locks a file or folder with flock(), and gives nothing if that fails. The lock lasts as long as
// the result, or the process.
Fd lock_path(const std::filesystem::path& path, int operation);
// False once what was locked has been removed or replaced, so that the lock keeps nobody out.
bool still_locks(const Fd& lock, const std::filesystem::path& path);

}  // namespace lastin
