#include "store/collector/repair.h"

#include <fmt/format.h>

#include "os/small_file.h"
#include "store/collector/archive.h"
#include "store/collector/sqlite_disk.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftFile = "draft.db";

bool is_damaged(const fs::path& dir) try {
  if (SqliteDisk::exists_in(dir)) SqliteDisk(dir, SqliteDisk::Access::read).check_structure();
  return false;
} catch (const DiskCorrupt&) {
  return true;
}

void remove_side_files(const fs::path& path) {
  for (const char* suffix : {"-wal", "-shm", "-journal"}) fs::remove(fs::path(path) += suffix);
}

void write_draft(const fs::path& dir) {
  SqliteDisk draft(dir, kDraftFile, SqliteDisk::Access::write);
  std::optional<SqliteDisk> damaged;
  // SQLite reports a failed read as damage, so the first report is not believed.
  for (int tries = 2; tries > 0 && !damaged; --tries) {
    try {
      damaged.emplace(dir, SqliteDisk::Access::read);
    } catch (const DiskCorrupt&) {
      // Then all rows come from the peers.
    }
  }
  if (damaged) damaged->copy_whole_rows(draft);
  Archive(draft).set_loss_mark(true);
  draft.commit();
  draft.empty_log();
  draft.check_structure();
}

}  // namespace

void repair_disk(const fs::path& dir) try {
  fs::create_directories(dir);
  finish_repair(dir);
  if (!is_damaged(dir)) return;
  const fs::path draft = dir / kDraftFile;
  remove_side_files(draft);
  fs::remove(draft);
  write_draft(dir);
  remove_side_files(draft);
  fs::rename(draft, dir / kRepairedFile);
  finish_repair(dir);
} catch (const std::runtime_error& failure) {
  // The draft is only a copy, and may be what fills the disk.
  std::error_code ignored;
  for (const char* suffix : {"-wal", ""}) fs::remove((dir / kDraftFile) += suffix, ignored);
  throw DiskFailure(fmt::format("cannot repair: {}", failure.what()));
}

void finish_repair(const fs::path& dir) try {
  if (!fs::exists(dir / kRepairedFile)) return;
  const fs::path file = dir / kDataFile;
  const fs::path log = fs::path(file) += "-wal";
  const bool has_log = fs::exists(log) && !fs::is_empty(log);
  // The log moves first, so that after a kill the file is given the same name.
  fs::path kept = dir / "damaged.db";
  for (int n = 2; fs::exists(kept) || (has_log && fs::exists(fs::path(kept) += "-wal")); ++n) {
    kept = dir / fmt::format("damaged-{}.db", n);
  }
  sync_names(dir / kRepairedFile);
  if (has_log) fs::rename(log, fs::path(kept) += "-wal");
  remove_side_files(file);
  if (fs::exists(file)) fs::rename(file, kept);
  sync_names(dir / kRepairedFile);
  fs::rename(dir / kRepairedFile, file);
  sync_names(file);
} catch (const fs::filesystem_error& failure) {
  throw DiskFailure(failure.what());
}

}  // namespace lastin
