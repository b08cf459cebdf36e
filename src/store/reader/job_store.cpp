#include "store/reader/job_store.h"

#include <fmt/format.h>

#include "os/small_file.h"
#include "store/collector/interim_file.h"
#include "store/log/channel.h"
#include "store/reader/folder_channel.h"

namespace lastin {

JobStore::JobStore(JobFolder folder, bool delivers)
    : folder_(std::move(folder)),
      delivers_(delivers),
      copies_{{{folder_, Slot{0}}, {folder_, Slot{1}}, {folder_, Slot{2}}}} {}

void JobStore::refresh(Slot slot) {
  if (copy(slot).refresh(manifest_)) whole_.reset();
}

void JobStore::read_manifest() {
  if (std::optional<Manifest> manifest = folder_.manifest()) manifest_ = std::move(manifest);
}

std::uint64_t JobStore::twins() {
  if (manifest_) return manifest_->twins;
  const auto host = [&](std::size_t slot) { return copies_[slot].host(); };
  return !host(1).empty() && host(1) == host(2) && host(0) != host(1) ? kTwinSlots : 0;
}

std::string JobStore::host_of(Slot slot) {
  if (!copy(slot).host().empty()) return copy(slot).host();
  const std::string& next = copies_[(raw(slot) + 1) % kReplicas].host();
  const std::string& last = copies_[(raw(slot) + 2) % kReplicas].host();
  if (manifest_ && manifest_->run.info.hosts.size() == 1) return std::max(next, last);
  if (twins() == 0 && !next.empty() && next == last) return next;
  if ((twins() >> raw(slot) & 1) == 0) return fmt::format("that of collector {}", raw(slot));
  const std::string& twin = slot == Slot{1} ? next : last;
  return twin.empty() ? "that of collectors 1 and 2" : twin;
}

CollectorState JobStore::state_of(Slot slot) {
  CollectorState state = disk_state(slot, true, host_of(slot));
  state.twins = twins();
  return state;
}

Extent JobStore::extent_in(Slot slot, const Log& log) {
  const std::vector<Replica> found = copy(slot).archive().replica(log.id).items;
  return found.empty() || found[0].log != log ? Extent{log.info.first} : found[0].extent;
}

std::optional<Manifest> JobStore::manifest_from_rows() {
  for (JobCopy& one : copies_) {
    for (RunFacts& run : one.archive().runs().items) {
      if (JobFolder::of(folder_.dir.parent_path(), run.info.id).dir != folder_.dir) continue;
      return Manifest{std::move(run), twins(), true};
    }
  }
  return std::nullopt;
}

void JobStore::gather() {
  Whole whole{manifest_ ? manifest_ : manifest_from_rows()};
  std::uint64_t logs_once_held = 0;
  std::size_t sound = 0;
  for (JobCopy& one : copies_) {
    for (Replica& replica : one.archive().replicas().items) {
      if (whole.manifest && replica.log.id.run != whole.manifest->run.info.id) continue;
      const auto [known, is_new] = whole.logs.try_emplace(replica.log.id);
      if (!is_new && known->second.extent.end >= replica.extent.end) continue;
      known->second = {std::move(replica.log), std::move(replica.extent)};
    }
    if (whole.manifest && whole.manifest->run.info.hosts.empty()) {
      RunInfo& run = whole.manifest->run.info;
      run.hosts = one.archive().hosts(run.id).value_or(std::vector<HostInfo>());
    }
    logs_once_held = std::max(logs_once_held, one.footprint().value_or(Footprint{}).logs);
    if (one.problem().empty()) sound += state_of(one.slot()).is_needed() ? 2 : 1;
  }
  const auto closed = [](const auto& log) { return log.second.extent.closing.has_value(); };
  const auto has_no_nameless_log = [&](JobCopy& one) {
    const auto named = [&](LogId log) { return whole.logs.contains(log); };
    return one.problem().empty() || std::ranges::all_of(one.archive().orphans(), named);
  };
  whole.ended = whole.logs.size() >= std::max<std::uint64_t>(logs_once_held, 1) &&
                std::ranges::all_of(whole.logs, closed) &&
                std::ranges::all_of(copies_, has_no_nameless_log);
  whole.sure = whole.ended || sound >= 2;
  whole_ = std::move(whole);
}

void JobStore::note_killed_collectors() {
  for (const Slot slot : all_slots(kReplicas)) {
    const bool killed = folder_.was_killed_with_the_rest(slot);
    if (std::exchange(killed_[raw(slot)], killed) != killed) whole_.reset();
  }
}

// Nothing in a slot tells of an addition that has been removed, so those of the others must.
bool JobStore::may_have_lost(const JobCopy& one) const {
  return one.may_have_lost() || killed_[raw(one.slot())] ||
         std::ranges::any_of(copies_, &JobCopy::has_added_entries);
}

const JobStore::Whole& JobStore::survey() {
  read_manifest();
  for (const Slot slot : all_slots(kReplicas)) refresh(slot);
  // There may be room by now.
  if (whole_ && std::ranges::all_of(whole_->unsure, &std::string::empty)) return *whole_;
  gather();
  if (std::ranges::any_of(copies_, [&](const JobCopy& one) { return may_have_lost(one); })) {
    for (const auto& [id, log] : whole_->logs) make_good(log);
  }
  return *whole_;
}

std::vector<Entry> JobStore::entries(const Slice& log, Generation from) {
  const Replica furthest{log.log, log.extent};
  for (const auto archive_of : {&JobCopy::archive, &JobCopy::salvaged_archive}) {
    for (JobCopy& one : copies_) {
      try {
        Slice slice = (one.*archive_of)().read(furthest, from, log.extent.end);
        if (!slice.entries.empty()) return std::move(slice.entries);
      } catch (const DiskFailure&) {
        continue;  // That slot's own answers report it.
      }
    }
  }
  return {};
}

Generation JobStore::next_row(const Slice& log, Generation from) {
  Generation next = log.extent.end;
  for (JobCopy& one : copies_) {
    next = one.archive().next_row(log.log.id, from, next);
    next = one.salvaged_archive().next_row(log.log.id, from, next);
  }
  return next;
}

// A store that is full or read-only must not hide what was saved, nor call saved what never was.
bool JobStore::may_presume(const Slice& log, Slot lacking, const std::system_error& failure) {
  std::vector<Slot> behind = all_slots(kReplicas);
  std::erase_if(behind, [&](Slot slot) { return extent_in(slot, log.log) == log.extent; });
  if (std::ranges::any_of(behind, [&](Slot slot) { return copy(slot).may_have_lost(); }))
    return true;
  if (!killed_[raw(lacking)]) {
    if (behind.size() == 1) return true;
    // A delivery that has run out of room leaves a lone copy, which it has not confirmed.
    if (is_lack_of_room(failure) && !folder_.was_recovered()) return false;
  }
  for (const Slot slot : behind) {
    whole_->unsure[raw(slot)] = fmt::format(
        "it may have lost its last records, and cannot be given them: {}", failure.what());
  }
  return false;
}

void JobStore::make_good(const Slice& log) {
  const auto has_all = [&](Slot slot) { return extent_in(slot, log.log) == log.extent; };
  std::optional<Slot> lacking;
  for (const Slot holder : all_slots(kReplicas)) {
    if (!has_all(holder)) continue;
    for (const Slot other : all_slots(kReplicas)) {
      if (!state_of(holder).counts_with(state_of(other))) continue;
      if (has_all(other)) return;
      if (may_have_lost(copy(other))) lacking = other;
    }
  }
  if (!lacking) return;
  try {
    for (Generation from = extent_in(*lacking, log.log).end; from < log.extent.end;) {
      std::vector<Entry> some = entries(log, from);
      if (some.empty()) break;
      from = some.back().end();
      folder_.add(*lacking, {{log.log, std::move(some)}});
    }
  } catch (const std::system_error& failure) {
    if (!may_presume(log, *lacking, failure)) return;
  }
  if (!delivers_) copy(*lacking).presume(log.log, log.extent);
}

bool JobStore::needs_survey(Slot slot) {
  return !manifest_ || copy(slot).may_have_lost() || killed_[raw(slot)] ||
         copy(slot).host().empty();
}

bool JobStore::has_ended(std::uint64_t question) {
  if (std::exchange(question_, question) == question || question == 0)
    return question != 0 && ended_;
  ended_ = false;
  read_manifest();
  if (!manifest_ || !manifest_->run.note || manifest_->run.deleted) return false;
  note_killed_collectors();
  for (const Slot slot : all_slots(kReplicas)) refresh(slot);
  const auto is_at_rest = [](const JobCopy& one) {
    return one.problem().empty() && one.footprint() &&
           one.footprint()->life != Footprint::Life::running;
  };
  if (!std::ranges::all_of(copies_, is_at_rest)) return false;
  const auto is_odd = [&](JobCopy& one) { return needs_survey(one.slot()) || one.has_additions(); };
  if (std::ranges::any_of(copies_, is_odd)) {
    survey();
    // What that has added to one slot may change what the others are taken to have lost.
    if (!std::ranges::all_of(survey().unsure, &std::string::empty)) return false;
  }
  return ended_ = std::ranges::all_of(copies_, is_at_rest);
}

Reply JobStore::query(Slot slot, const Request& request, std::uint64_t question) {
  const bool ended = has_ended(question);
  // Before the disk, so that a note that the run is over does not come without its last entries.
  if (!ended) read_manifest();
  const bool abandoned = manifest_ && !manifest_->run.note && folder_.is_deserted();
  if (manifest_ && manifest_->run.deleted)
    return {disk_state(slot, true, ""), "", {manifest_->run}};
  if (!ended) {
    if (abandoned || (manifest_ && manifest_->run.note)) note_killed_collectors();
    refresh(slot);
    const auto has_additions = [&](Slot one) { return !folder_.additions(one).empty(); };
    if (needs_survey(slot) || std::ranges::any_of(all_slots(kReplicas), has_additions)) survey();
  }
  JobCopy& own = copy(slot);
  const bool lists = std::holds_alternative<List>(request);
  Reply reply = answer(own.archive(), request);
  if (reply.problem.empty() && !own.problem().empty() && !(lists && whole_->ended)) {
    reply.problem = own.problem();
  }
  if (reply.problem.empty() && whole_) reply.problem = whole_->unsure[raw(slot)];
  for (Slice& slice : reply.slices) {
    if (!slice.damaged_at || !slice.entries.empty() || !survey().logs.contains(slice.log.id))
      continue;
    // No slot may show it, though a row that was replaced still holds it.
    slice.entries = entries(slice, *slice.damaged_at);
    const Generation end = std::get<Read>(request).ranges.at(0).end;
    std::erase_if(slice.entries, [&](const Entry& entry) { return entry.first >= end; });
  }
  if (const auto* read = std::get_if<Read>(&request);
      read != nullptr && reply.slices.size() == 1 &&
      is_interim(reply.slices[0].log, read->ranges[0])) {
    reply.slices[0].entries = InterimFile::read(folder_, slot, read->ranges[0]);
  }
  reply.state = state_of(slot);
  if (!manifest_) {
    // A folder that is only just being made has neither the file nor any rows.
    const bool made = whole_->manifest || std::filesystem::exists(folder_.manifest_file());
    reply.problem = made ? folder_.manifest_file().string() + " is damaged" : "";
    if (whole_->manifest) reply.runs = {whole_->manifest->run};
    return reply;
  }
  // Collectors of version 0.1 could take rows from another job's.
  const RunInfo& run = manifest_->run.info;
  std::erase_if(reply.runs, [&](const RunFacts& other) { return other.info.id != run.id; });
  if (reply.runs.empty()) reply.runs.push_back({manifest_->run});
  reply.runs[0].merge(manifest_->run);
  if (abandoned) reply.runs[0].merge({run, kAbandoned});
  if (const auto silent_ns = reply.runs[0].note ? std::nullopt : folder_.silent_ns())
    reply.heartbeats.push_back({{run.id, kLauncher}, *silent_ns});
  if (lists && reply.runs[0].info.hosts.empty()) reply.runs[0].info.hosts = run.hosts;
  return reply;
}

// With no locks, a note may replace a deletion that it has not seen. So each looks again
// afterwards.
void JobStore::add_facts(const RunFacts& run) {
  const auto has_disks = [&] {
    return std::ranges::any_of(all_slots(kReplicas), [&](Slot slot) {
      return std::filesystem::exists(folder_.disk(slot));
    });
  };
  const bool had_disks = has_disks();
  const std::optional<Manifest> stored = folder_.manifest();
  Manifest manifest = stored ? *stored : survey().manifest.value_or(Manifest{run});
  std::vector<HostInfo>& hosts = manifest.run.info.hosts;
  const bool gains_hosts = hosts.empty() && !run.info.hosts.empty();
  if (gains_hosts) hosts = run.info.hosts;
  if (manifest.run.merge(run) || gains_hosts || !stored) folder_.put(manifest);
  if (!manifest.run.deleted && (!had_disks || has_disks())) return;
  manifest.run.deleted = true;
  folder_.empty();
  if (!folder_.manifest().value_or(Manifest{}).run.deleted) folder_.put(manifest);
}

Reply JobStore::write(Slot slot, const Write& write) {
  question_ = 0;
  Read extents;
  for (const Parcel& parcel : write.parcels) extents.ranges.push_back({parcel.log.id});
  if (!write.parcels.empty()) {
    const Reply before = query(slot, extents);
    for (const Parcel& parcel : write.parcels) {
      const Slice* held = before.find(parcel.log.id);
      if (held != nullptr && held->log == parcel.log &&
          copy(slot).archive().compare({held->log, held->extent}, parcel.entries) ==
              Overlap::different) {
        return {.state = before.state, .slices = {Slice::refusal(parcel)}};
      }
    }
    const auto is_new = [&](const Parcel& parcel) {
      const Slice* held = before.find(parcel.log.id);
      // A slot's first is kept even if it has them all, for may_have_lost().
      return held == nullptr || !copy(slot).problem().empty() ||
             (!parcel.entries.empty() &&
              (parcel.entries.back().end() > held->extent.end || !copy(slot).has_added_entries()));
    };
    const bool deleted = manifest_ && manifest_->run.deleted;
    try {
      if (!deleted && std::ranges::any_of(write.parcels, is_new)) folder_.add(slot, write.parcels);
    } catch (const std::system_error&) {
      // Nothing else will say that the job has failed, and the manifest needs no more room.
      for (const RunFacts& run : write.runs) {
        if (tells_of_failure(run.note.value_or(""))) add_facts(run);
      }
      throw;
    }
  }
  // After the entries, since a note says that no more are coming.
  for (const RunFacts& run : write.runs) add_facts(run);
  Reply reply = query(slot, extents);
  reply.problem.clear();  // What is wrong with the collector's file has not touched this write.
  return reply;
}

}  // namespace lastin
