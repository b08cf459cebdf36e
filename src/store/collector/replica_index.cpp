#include "store/collector/replica_index.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kChangesInAReply = 1024;

template <class Map>
auto* find_in(const Map& map, const typename Map::key_type& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

template <class Map>
auto logs_of(Map& map, RunId run) {
  return std::pair(map.lower_bound({run, BarrierId{0}}), map.upper_bound({run, BarrierId{~0ULL}}));
}

}  // namespace

ReplicaIndex::ReplicaIndex(Disk& disk, Slot slot) : disk_(disk), slot_(slot) {
  const Scan<RunFacts> runs = archive().runs();
  const Scan<Replica> replicas = archive().replicas();
  for (const RunFacts& run : runs.items) publish(run);
  for (const Replica& replica : replicas.items) publish(replica);
  stored_mark_ = archive().has_loss_mark();
  marked_ = staged_mark_ = stored_mark_ || runs.damaged || replicas.damaged;
  generations_stored_ = 0;
}

const Replica* ReplicaIndex::find(LogId log) const { return find_in(replicas_, log); }

const RunFacts* ReplicaIndex::latest(RunId run) const {
  const RunFacts* staged = find_in(staged_runs_, run);
  return staged != nullptr ? staged : find_in(runs_, run);
}

const Replica* ReplicaIndex::latest(LogId log) const {
  const Replica* staged = find_in(staged_replicas_, log);
  return staged != nullptr ? staged : find(log);
}

void ReplicaIndex::stage(const RunFacts& run) {
  const RunId id = run.info.id;
  const RunFacts* known = latest(id);
  if (known != nullptr && known->deleted) return;
  RunFacts merged = known != nullptr ? *known : run;
  merged.info.hosts.clear();
  bool changed = merged.merge(run) || known == nullptr;
  if (merged.deleted) {
    archive().erase_logs(id);
    const auto [begin, end] = logs_of(staged_replicas_, id);
    staged_replicas_.erase(begin, end);
  } else if (!run.info.hosts.empty() && !archive().hosts(id)) {
    archive().put_hosts(run.info);
    changed = true;
  }
  if (changed) staged_runs_.insert_or_assign(id, std::move(merged));
}

bool ReplicaIndex::stage(const Log& log, std::span<const Entry> entries) {
  const RunFacts* run = latest(log.id.run);
  const Replica* known = latest(log.id);
  if (run == nullptr || run->deleted || !log.lives_on(slot_)) return true;
  if (known != nullptr && known->log != log) {
    // Of two rivals, only the one that two collectors have taken ever sends generations.
    if (known->extent.generations_end() > known->log.info.first || entries.empty() ||
        entries[0].kind == EntryKind::closing) {
      return true;
    }
    archive().erase_entries(log.id);
    known = nullptr;
  }
  Replica replica = known != nullptr ? *known : Replica::empty(log);
  if (known == nullptr) archive().put_spare(log);

  Extent extent = replica.extent;
  while (!entries.empty() && entries[0].first < extent.end) entries = entries.subspan(1);
  std::size_t count = 0;
  while (count < entries.size() && !extent.closing && entries[count].first == extent.end) {
    extent.extend(entries[count++]);
  }
  if (marked_ || known == nullptr) {
    archive().reclaim(replica, entries.first(count));
  } else if (count > 0) {
    archive().append(replica, entries.first(count));
  }
  if (known == nullptr || known->extent != replica.extent) {
    staged_replicas_.insert_or_assign(log.id, std::move(replica));
  }
  return count == entries.size();
}

void ReplicaIndex::stage_interim(const Parcel& parcel) {
  const RunFacts* run = latest(parcel.log.id.run);
  if (run == nullptr || run->deleted || latest(parcel.log.id) == nullptr) return;
  archive().put_interim(parcel);
  staged_interim_ = true;
}

Overlap ReplicaIndex::compare_and_mend(const Parcel& parcel) {
  const Replica* known = latest(parcel.log.id);
  if (known == nullptr || known->log != parcel.log) return Overlap::same;
  const Overlap overlap = archive().compare(*known, parcel.entries);
  if (overlap == Overlap::unreadable) archive().mend(*known, parcel.entries);
  return overlap;
}

void ReplicaIndex::stage_spares() {
  for (const RunFacts& run : archive().spare_runs()) {
    if (latest(run.info.id) == nullptr) stage(run);
  }
  for (const Log& log : archive().spare_logs()) {
    if (latest(log.id) == nullptr && archive().has_whole_entries(log)) stage(log, {});
  }
}

void ReplicaIndex::stage_extent(LogId log, const Extent& extent) {
  Replica& replica = staged_replicas_.try_emplace(log, *latest(log)).first->second;
  replica.extent = extent;
  replica.packed_to = extent.end;
  replica.loose_bytes = 0;
  replica.summarised_to = std::min(replica.summarised_to, extent.end);
}

void ReplicaIndex::stage_summarised(LogId log, Generation to) {
  staged_replicas_.try_emplace(log, *latest(log)).first->second.summarised_to = to;
}

void ReplicaIndex::put_staged() {
  for (const auto& [id, run] : staged_runs_) archive().put(run);
  for (const auto& [id, replica] : staged_replicas_) archive().put(replica);
}

bool ReplicaIndex::commit(bool written) {
  written = std::exchange(staged_interim_, false) || written;
  if (staged_mark_ != stored_mark_) {
    archive().set_loss_mark(staged_mark_);
    written = true;
  }
  if (!written && staged_runs_.empty() && staged_replicas_.empty()) return false;
  put_staged();
  disk_.commit();
  marked_ = stored_mark_ = staged_mark_;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, run] : std::exchange(staged_runs_, {})) publish(run);
  for (const auto& [id, replica] : std::exchange(staged_replicas_, {})) publish(replica);
  return true;
}

void ReplicaIndex::roll_back() {
  disk_.roll_back();
  staged_mark_ = marked_;
  staged_interim_ = false;
  staged_runs_.clear();
  staged_replicas_.clear();
  // The engine's log may be what has filled the disk.
  disk_.shrink();
  if (!unerased_.empty()) erase_bytes_ = std::max<std::size_t>(erase_bytes_ / 4, 1);
}

void ReplicaIndex::publish(const RunFacts& run) {
  runs_.insert_or_assign(run.info.id, run);
  note_change(run.info.id);
  if (!run.deleted) return;
  unerased_.insert(run.info.id);
  for (auto [each, end] = logs_of(replicas_, run.info.id); each != end;) {
    changes_.erase(change_numbers_.extract(each->first).mapped());
    unsummarised_.erase(each->first);
    each = replicas_.erase(each);
  }
}

void ReplicaIndex::publish(const Replica& replica) {
  const LogId id = replica.log.id;
  const Replica* before = find(id);
  const Generation end = replica.extent.generations_end();
  const Generation had =
      before != nullptr ? before->extent.generations_end() : replica.log.info.first;
  generations_stored_ += std::max(end, had) - had;
  if (before == nullptr || before->extent != replica.extent) note_change(id);
  if (Block::holding(replica.summarised_to, 0).last() < end) {
    unsummarised_.insert(id);
  } else {
    unsummarised_.erase(id);
  }
  replicas_.insert_or_assign(id, replica);
}

void ReplicaIndex::note_change(Subject subject) {
  changes_.erase(std::exchange(change_numbers_[subject], ++last_change_));
  changes_.emplace(last_change_, subject);
}

bool ReplicaIndex::erase_some() {
  if (erase_bytes_ < kCarryBytes && has_erased_) disk_.shrink();
  for (; !unerased_.empty(); unerased_.erase(unerased_.begin())) {
    if (archive().erase_some(*unerased_.begin(), erase_bytes_)) return has_erased_ = true;
  }
  erase_bytes_ = kCarryBytes;
  if (std::exchange(has_erased_, false)) disk_.shrink();
  return false;
}

void ReplicaIndex::mend_catalogue() {
  Archive disk = archive();
  const auto whole = [&] {
    const Scan<RunFacts> runs = disk.runs();
    const Scan<Replica> replicas = disk.replicas();
    return !runs.damaged && !replicas.damaged && runs.items.size() == runs_.size() &&
           replicas.items.size() == replicas_.size() &&
           std::ranges::all_of(runs_, [&](auto& r) { return !disk.runs(r.first).items.empty(); }) &&
           std::ranges::all_of(replicas_,
                               [&](auto& r) { return !disk.replica(r.first).items.empty(); });
  };
  if (whole()) return;
  disk.erase_damaged_catalogue();
  for (const auto& [id, run] : runs_) disk.put(run);
  for (const auto& [id, replica] : replicas_) disk.put(replica);
  if (!whole()) throw DiskCorrupt("the catalogue cannot be read back");
  commit(true);
}

void ReplicaIndex::changes(Slot asker, std::uint64_t after, Reply& reply) {
  std::set<RunId> runs;
  auto change = changes_.upper_bound(after);
  reply.cursor = after;
  for (; change != changes_.end() && runs.size() + reply.slices.size() < kChangesInAReply;
       reply.cursor = (change++)->first) {
    if (const auto* id = std::get_if<RunId>(&change->second)) {
      runs.insert(*id);
      continue;
    }
    const Replica& replica = replicas_.at(std::get<LogId>(change->second));
    if (!replica.log.lives_on(asker)) continue;
    reply.slices.push_back({replica.log, replica.extent});
    // A log is taken only with its run, whose own change may be yet to come.
    const std::uint64_t* run_change = find_in(change_numbers_, replica.log.id.run);
    if (run_change != nullptr && *run_change > after) runs.insert(replica.log.id.run);
  }
  reply.more = change != changes_.end();
  for (const RunId id : runs) {
    RunFacts& run = reply.runs.emplace_back(runs_.at(id));
    run.info.hosts = archive().hosts(id).value_or(std::vector<HostInfo>());
  }
}

ReplicaIndex::Least ReplicaIndex::least_for(const Request& query) const {
  const std::lock_guard lock(mutex_);
  Least least;
  if (const auto* read = std::get_if<Read>(&query)) {
    for (const ReadRange& want : read->ranges) least.slices += replicas_.count(want.log);
  } else if (const auto* list = std::get_if<List>(&query)) {
    if (!list->run) return {runs_.size(), 0};
    const auto [begin, end] = logs_of(replicas_, *list->run);
    least = {runs_.count(*list->run), static_cast<std::size_t>(std::distance(begin, end))};
  }
  return least;
}

}  // namespace lastin
