// The files of a one-machine store (--store DIR), and the lock on any collector's folder.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/fd.h"
#include "store/log.h"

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
};

// Locks a file or folder with flock(), and gives nothing if that fails. The lock lasts as long as
// the result, or the process.
Fd lock_path(const std::filesystem::path& path, int operation);

}  // namespace lastin
