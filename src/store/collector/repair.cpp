#include "store/collector/repair.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "os/small_file.h"
#include "store/collector/archive.h"
#include "store/collector/disk_snapshot.h"
#include "store/collector/sqlite_disk.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDraftFile = "draft.db";
constexpr std::string_view kReheadedFile = "reheaded.db";

bool is_damaged(const fs::path& dir) try {
  if (SqliteDisk::exists_in(dir)) SqliteDisk(dir, SqliteDisk::Access::read).check_structure();
  return false;
} catch (const DiskCorrupt&) {
  return true;
}

void remove_side_files(const fs::path& path) {
  for (const char* suffix : {"-wal", "-shm", "-journal"}) fs::remove(fs::path(path) += suffix);
}

void remove_database(const fs::path& path) {
  remove_side_files(path);
  fs::remove(path);
}

template <class... File>
std::unique_ptr<SqliteDisk> open_damaged(const fs::path& dir, File... file) try {
  return std::make_unique<SqliteDisk>(dir, file..., SqliteDisk::Access::read);
} catch (const DiskUnread&) {
  throw;
} catch (const DiskCorrupt&) {
  return nullptr;
}

// The pages that give read errors, if they are few enough to be bad sectors. An outage would take
// the same rows from every disk that has it.
std::vector<std::uint64_t> find_bad_sectors(const fs::path& path) {
  constexpr std::uint64_t kPageBytes = 4'096;
  constexpr std::uint64_t kMostPages = 64;
  const Fd file(checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open"));
  const std::uint64_t pages = fs::file_size(path) / kPageBytes;
  std::vector<std::uint64_t> bad;
  for (std::uint64_t page = 0; page < pages; ++page) {
    if (!read_at(file, page * kPageBytes, kPageBytes)) bad.push_back(page);
    if (bad.size() > std::clamp<std::uint64_t>(pages / 8, 1, kMostPages))
      throw DiskFailure(fmt::format("much of {} gives read errors", path.string()));
  }
  return bad;
}

// The first page holds only the header and the schema, which are the same in every store. So a copy
// with that page of the empty draft opens, and has all the rows.
void write_reheaded_copy(const fs::path& dir) {
  constexpr std::size_t kPageSizeAt = 16;
  constexpr std::size_t kPageCountAt = 28;  // Zero there means as many as the file has.
  std::string page = read_file_if_present(dir / kDraftFile).value();
  page.resize(std::size_t{static_cast<std::uint8_t>(page.at(kPageSizeAt))} << 8);
  page.replace(kPageCountAt, 4, 4, '\0');
  const fs::path copy = dir / kReheadedFile;
  fs::copy_file(dir / kDataFile, copy);
  write_all(Fd(checked(open(copy.c_str(), O_WRONLY | O_CLOEXEC), "open")), page, "write");
  const fs::path log = (dir / kDataFile) += "-wal";
  if (fs::exists(log)) fs::copy_file(log, fs::path(copy) += "-wal");
}

// A log's loose rows are not asked for, since the last of them may never have been saved.
bool holds_the_logs_of(Archive draft, Archive other) {
  const auto holds = [&](LogId log, Generation end) {
    return std::ranges::any_of(other.runs(log.run).items, &RunFacts::deleted) ||
           std::ranges::any_of(other.replica(log).items,
                               [&](const Replica& copy) { return copy.extent.end >= end; });
  };
  return !other.has_loss_mark() && !other.runs().items.empty() &&
         std::ranges::all_of(draft.spare_logs(),
                             [&](const Log& log) {
                               return !draft.replica(log.id).items.empty() ||
                                      holds(log.id, Generation{});
                             }) &&
         std::ranges::all_of(draft.replicas().items, [&](const Replica& own) {
           return own.packed_to == own.log.info.first || holds(own.log.id, own.packed_to);
         });
}

// Whether the neighbour in `dir` can give back the rows that the draft lacks.
bool can_refill(Disk& draft, const fs::path& dir) try {
  bool holds = false;
  if (find_bad_sectors(dir / kDataFile).empty())
    DiskSnapshot(dir).read(
        [&](Disk& disk) { holds = holds_the_logs_of(Archive(draft), Archive(disk)); });
  return holds;
} catch (const std::runtime_error&) {
  return false;
}

void write_draft(const fs::path& dir, const std::vector<fs::path>& neighbours) {
  const std::vector<std::uint64_t> bad_sectors = find_bad_sectors(dir / kDataFile);
  std::unique_ptr<SqliteDisk> damaged = open_damaged(dir);
  if (!damaged) {
    SqliteDisk(dir, kDraftFile, SqliteDisk::Access::write).empty_log();
    write_reheaded_copy(dir);
    damaged = open_damaged(dir, kReheadedFile);
  }
  SqliteDisk draft(dir, kDraftFile, SqliteDisk::Access::write);
  // Otherwise all rows come from the peers.
  if (damaged) damaged->copy_whole_rows(draft);
  const bool left_out_unread = damaged && damaged->left_out_unread();
  damaged.reset();
  // Before the second look, so that an outage which has just ended fails that.
  if (left_out_unread && !neighbours.empty() &&
      std::ranges::none_of(neighbours, [&](const fs::path& its) { return can_refill(draft, its); }))
    throw DiskFailure("no other file of the store reads whole and has the rows that give errors");
  if (left_out_unread && (bad_sectors.empty() || bad_sectors != find_bad_sectors(dir / kDataFile)))
    throw DiskFailure(
        fmt::format("{} gives read errors that come and go", (dir / kDataFile).string()));
  Archive(draft).set_loss_mark(true);
  draft.commit();
  draft.empty_log();
  draft.check_structure();
}

}  // namespace

void repair_disk(const fs::path& dir, const std::vector<fs::path>& neighbours) try {
  fs::create_directories(dir);
  finish_repair(dir);
  if (!is_damaged(dir)) return;
  const fs::path draft = dir / kDraftFile;
  remove_database(draft);
  remove_database(dir / kReheadedFile);
  write_draft(dir, neighbours);
  remove_database(dir / kReheadedFile);
  remove_side_files(draft);
  fs::rename(draft, dir / kRepairedFile);
  finish_repair(dir);
} catch (const std::runtime_error& failure) {
  // These are only copies, and may be what fills the disk.
  std::error_code ignored;
  for (const std::string_view file : {kDraftFile, kReheadedFile}) {
    for (const char* suffix : {"-wal", ""}) fs::remove((dir / file) += suffix, ignored);
  }
  throw DiskFailure(fmt::format("cannot repair: {}", failure.what()));
}

void finish_repair(const fs::path& dir) try {
  if (!fs::exists(dir / kRepairedFile)) return;
  const fs::path file = dir / kDataFile;
  const fs::path log = fs::path(file) += "-wal";
  const bool has_log = fs::exists(log) && !fs::is_empty(log);
  // The log moves first, so that after a kill the file is given the same name.
  fs::path kept = dir / kDamagedFile;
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
