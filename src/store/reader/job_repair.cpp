#include "store/reader/job_repair.h"

#include <fmt/format.h>

#include <fstream>

#include "net/sodium.h"
#include "os/small_file.h"
#include "store/collector/collector.h"
#include "store/reader/catalogue.h"
#include "store/reader/proof_of_end.h"
#include "store/reader/verify.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDraftSuffix = ".draft-";
constexpr const char* kOldSuffix = ".old-";

void fill_log(ReplicaIndex& index, JobStore& job, const Slice& log) {
  index.stage(log.log, {});
  for (Generation from = log.log.info.first; from < log.extent.end; index.commit()) {
    const std::vector<Entry> entries = job.entries(log, from);
    if (entries.empty()) {
      index.stage_extent(log.log.id, {from = job.next_row(log, from)});
    } else {
      index.stage(log.log, entries);
      from = entries.back().end();
    }
  }
  index.stage_extent(log.log.id, log.extent);
  index.commit();
}

void fill_from_copies(const fs::path& file, JobStore& job, const JobStore::Whole& whole,
                      Slot slot) {
  checked(JobFolder{file.parent_path()}.create(file).get(), file.c_str());
  AppendDisk disk(file, Disk::Access::write);
  const Identity self{kFormatVersion, slot, kReplicas, job.host_of(slot)};
  ReplicaIndex index(disk, slot);
  index.archive().put(self);
  index.stage(whole.manifest.value().run);
  for (const auto& [id, log] : whole.logs) fill_log(index, job, log);
  if (!whole.sure && !job.copy(slot).problem().empty()) index.archive().set_loss_mark(true);
  index.commit(true);
  Collector collector(disk, self, Incarnation{}, SocketChannel::steady_now());
  while (collector.has_maintenance()) collector.maintain(SocketChannel::steady_now);
}

bool are_alike(const fs::path& one, const fs::path& other) {
  std::ifstream first(one, std::ios::binary);
  std::ifstream second(other, std::ios::binary);
  using Bytes = std::istreambuf_iterator<char>;
  return std::equal(Bytes(first), Bytes(), Bytes(second), Bytes());
}

void rebuild(const JobFolder& folder, JobStore& job, const JobStore::Whole& whole, Slot slot) {
  const fs::path file = folder.disk(slot);
  const std::string mark = fmt::format("{:08x}", random_value<unsigned>());
  const fs::path draft = fs::path(file) += kDraftSuffix + mark;
  const fs::path old = fs::path(file) += kOldSuffix + mark;
  try {
    fill_from_copies(draft, job, whole, slot);
    for (const Slot source : all_slots(kReplicas)) {
      const std::string error = job.copy(source).read_error();
      if (!error.empty())
        throw Unsure(error + "; repair again once it can be read, or move it away");
    }
  } catch (const std::exception&) {
    unlink(draft.c_str());
    throw;
  }
  // So it is when an earlier repair has already saved all that is left.
  if (fs::exists(file) && !are_alike(file, draft)) fs::rename(file, old);
  fs::rename(draft, file);
  folder.leave_footprint(slot, fs::file_size(file), whole.logs.size());
  for (const fs::path& addition : job.copy(slot).damaged_additions()) {
    fs::rename(addition, fs::path(old) += addition.extension());
  }
  sync_names(file);
}

std::set<Slot> flawed_slots(const StoreFolder& store, RunId run) {
  StoreChannel channel(store);
  Unreachable absent;
  std::set<Slot> flawed;
  const Catalogue catalogue = read_catalogue(channel, run);
  for (const auto& [id, quorum] : catalogue.logs) {
    for (const Flaw& flaw : verify(channel, quorum.log(), absent).flaws) {
      // Nothing says which of two whole copies is right, nor what is in one that cannot be read.
      if (flaw.kind == Flaw::Kind::behind || flaw.kind == Flaw::Kind::damaged)
        flawed.insert(flaw.slot);
    }
  }
  return flawed;
}

// A repair that was killed between its two renames has left a slot's file under its old name only.
void undo_cut_repairs(const JobFolder& folder) {
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = folder.disk(slot);
    const std::string drafts = file.string() + kDraftSuffix;
    for (const fs::directory_entry& other : fs::directory_iterator(folder.dir)) {
      if (!other.path().string().starts_with(drafts) || fs::exists(file)) continue;
      const fs::path old = file.string() + kOldSuffix + other.path().string().substr(drafts.size());
      if (fs::exists(old)) fs::rename(old, file);
    }
  }
}

void repair_manifest(const JobFolder& folder) {
  const std::optional<Manifest> stored = folder.manifest();
  std::optional<Manifest> manifest = stored ? stored : JobStore(folder).survey().manifest;
  if (!manifest || !manifest->damaged) return;
  require_idle(folder, manifest->run.info);
  if (!stored)
    manifest->run.note =
        fmt::format("{}, and damage has taken the note that said how", kRecordingStopped);
  folder.put(*manifest);
}

}  // namespace

void repair_job(const StoreFolder& store, RunId run) {
  const JobFolder folder = JobFolder::of(store.dir, run);
  undo_cut_repairs(folder);
  repair_manifest(folder);
  const std::set<Slot> flawed = flawed_slots(store, run);
  if (flawed.empty()) return;
  require_idle(folder, folder.manifest().value_or(Manifest{}).run.info);
  // It keeps the old files open, so each new one is made from all three as they were.
  JobStore job(folder);
  const JobStore::Whole& whole = job.survey();
  for (const Slot slot : flawed) rebuild(folder, job, whole, slot);
}

}  // namespace lastin
