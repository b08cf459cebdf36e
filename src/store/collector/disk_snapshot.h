// The one way in which anyone but its writer reads a collector's database. It leaves the folder
// untouched, so it works as any user, on a full disk, through any mount, and while the collector
// writes or the files are copied over. One thread.
#pragma once

#include <functional>

#include "store/collector/image_vfs.h"
#include "store/collector/sqlite_disk.h"

namespace lastin {

class DiskSnapshot {
 public:
  // `dir` is the collector's folder.
  explicit DiskSnapshot(std::filesystem::path dir) : dir_(std::move(dir)) {}

  // Has `look` read one commit, which is at least the last that was synced before this call. If
  // that is overwritten meanwhile, `look` is called again. Throws DiskCorrupt on evidence of
  // damage, and a plain DiskFailure if a read has failed, even one that `look` has put up with.
  void read(const std::function<void(Disk&)>& look);

 private:
  std::filesystem::path dir_;
  ImageSource source_;
  std::unique_ptr<SqliteDisk> disk_;
};

}  // namespace lastin
