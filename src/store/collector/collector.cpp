#include "store/collector/collector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "store/log/interim_entries.h"

namespace lastin {
namespace {

constexpr std::size_t kMaxSuspects = 4096;
constexpr Nanos kPauseAfterDiskFailure = 500 * kMilli;

// A peer that asks for an entry which is damaged everywhere would never get those that follow.
void read_past_damage(Archive archive, const Read& read, Reply& reply) try {
  for (Slice& slice : reply.slices) {
    if (!slice.damaged_at || !slice.entries.empty()) continue;
    const LogId log = slice.log.id;
    const Generation end =
        std::min(std::ranges::find(read.ranges, log, &ReadRange::log)->end, slice.extent.end);
    const Generation next = archive.next_row(log, *slice.damaged_at, end);
    slice.entries = archive.read({slice.log, slice.extent}, next, end).entries;
  }
} catch (const DiskFailure& failure) {
  reply.problem = failure.what();
}

std::vector<PeerMachine> known_machines(Archive archive, const std::vector<std::string>& listed) {
  if (listed.empty()) return {};
  std::vector<PeerMachine> machines = archive.machines();
  machines.resize(listed.size());
  for (std::size_t slot = 0; slot < listed.size(); ++slot) {
    if (machines[slot].listed_host != listed[slot]) machines[slot] = {listed[slot]};
  }
  return machines;
}

bool was_unreadable(const std::pair<const Parcel* const, Overlap>& compared) {
  return compared.second == Overlap::unreadable;
}

}  // namespace

Collector::Collector(Disk& disk, Identity self, Incarnation incarnation, LocalTime now,
                     std::uint64_t twins, const std::vector<std::string>& slot_hosts,
                     bool has_all_addresses)
    : disk_(disk),
      self_(std::move(self)),
      index_(disk, self_.slot),
      peers_(index_, self_, incarnation, twins, known_machines(Archive(disk), slot_hosts),
             has_all_addresses),
      maintenance_(index_, now),
      signs_(now),
      state_(peers_.state()) {
  const std::optional<Identity> stored = index_.archive().identity();
  if (stored && (stored->slot != self_.slot || stored->slots != self_.slots)) {
    throw BadInput(fmt::format(
        "the data belongs to collector {} of {}, but --collectors makes this one {} of {}; keep "
        "the list's length and order, or use an empty folder",
        raw(stored->slot) + 1, stored->slots, raw(self_.slot) + 1, self_.slots));
  }
  identity_stored_ = stored == self_;
  if (!index_.has_loss_mark()) return;
  // Before it meets its peers, after which it would be sure that it lacks them.
  lacks_names_ = !transact([&] {
    index_.stage_spares();
    return false;
  });
}

template <class Work>
bool Collector::transact(Work work) {
  try {
    const bool written = work();
    if (!identity_stored_) {
      index_.archive().put(self_);
      if (!peers_.machines().empty()) index_.archive().put(peers_.machines());
    }
    if (index_.commit(written || !identity_stored_)) {
      ++counts_.syncs;
      identity_stored_ = true;
      problem_.clear();
    }
    return true;
  } catch (const DiskCorrupt&) {
    throw;
  } catch (const DiskFailure& failure) {
    index_.roll_back();
    ++counts_.disk_failures;
    problem_ = failure.what();
    return false;
  }
}

std::vector<Reply> Collector::serve(std::span<const Request> requests, LocalTime now) {
  for (const Request& request : requests) {
    if (const auto* peer = std::get_if<Changes>(&request)) {
      peers_.asked_by(peer->asker, peer->incarnation);
    }
    const auto* write = std::get_if<Write>(&request);
    if (write != nullptr && write->heartbeat) signs_.hear(*write->heartbeat, now);
  }
  // Before the sync, so that no query shows what it stores together with a replaced incarnation.
  share_state();
  Overlaps overlaps;
  const bool stored = transact([&] {
    for (const Request& request : requests) {
      if (const auto* write = std::get_if<Write>(&request)) stage(*write, overlaps);
    }
    return std::ranges::any_of(overlaps, was_unreadable);
  });
  if (!stored) std::erase_if(overlaps, was_unreadable);

  std::vector<Reply> replies;
  for (const Request& request : requests) {
    const auto* write = std::get_if<Write>(&request);
    replies.push_back(write != nullptr ? acknowledge(*write, overlaps) : reply_to(request, now));
    if (!stored && write != nullptr) replies.back().problem = problem_;
  }
  return replies;
}

void Collector::stage(const Write& write, Overlaps& overlaps) {
  for (const RunFacts& run : write.runs) index_.stage(run);
  for (const Parcel& parcel : write.parcels) {
    if (raw(std::ranges::max(parcel.log.replicas)) >= self_.slots) continue;
    if (is_interim(parcel)) {
      index_.stage_interim(parcel);
      continue;
    }
    const Overlap overlap = index_.compare_and_mend(parcel);
    overlaps.emplace(&parcel, overlap);
    if (overlap != Overlap::different && !index_.stage(parcel.log, parcel.entries)) peers_.hurry();
  }
}

Reply Collector::acknowledge(const Write& write, const Overlaps& overlaps) const {
  Reply reply{peers_.state()};
  for (const Parcel& parcel : write.parcels) {
    const Replica* replica = index_.find(parcel.log.id);
    const auto overlap = overlaps.find(&parcel);
    if (replica == nullptr || overlap == overlaps.end()) continue;
    reply.slices.push_back(overlap->second == Overlap::different
                               ? Slice::refusal(parcel)
                               : Slice{replica->log, replica->extent});
  }
  return reply;
}

Reply Collector::reply_to(const Request& request, LocalTime now) {
  Reply reply{peers_.state()};
  try {
    if (const auto* changes = std::get_if<Changes>(&request)) {
      const bool same_life = changes->asked == reply.state.incarnations[raw(self_.slot)];
      index_.changes(changes->asker, same_life ? changes->after : 0, reply);
    } else {
      reply.heartbeats = signs_.latest(now);
      reply.problem = problem_;
      reply.health = health();
    }
  } catch (const DiskCorrupt&) {
    throw;
  } catch (const DiskFailure& failure) {
    reply.problem = failure.what();
  }
  return reply;
}

Health Collector::health() {
  Health health = counts_;
  health.runs = static_cast<std::uint64_t>(
      std::ranges::count_if(index_.runs(), [](const auto& run) { return !run.second.deleted; }));
  health.logs = index_.replicas().size();
  health.disk_bytes = disk_.size_bytes();
  health.logs_behind = peers_.logs_behind();
  health.damaged_spots = damage_.spots().size();
  health.generations_stored = index_.generations_stored();
  return health;
}

// What is absent counts only if this collector was sure before it looked. What is present counts
// with the incarnations known after it looked, since only later ones are bound to be given it.
Reply Collector::query(const Request& request, Disk& view, const Overdue& overdue) {
  std::unique_lock lock(mutex_);
  CollectorState state = state_;
  const bool marked = marked_;
  lock.unlock();
  const ReplicaIndex::Least least = index_.least_for(request);
  view.refresh();
  Reply reply = answer(Archive(view), request, overdue);
  if (const auto* read = std::get_if<Read>(&request)) read_past_damage(Archive(view), *read, reply);
  if (reply.problem.empty() &&
      (reply.runs.size() < least.runs || reply.slices.size() < least.slices)) {
    reply.problem = "its catalogue is damaged";
  }

  lock.lock();
  state.caught_up = state.caught_up &&
                    state.incarnations[raw(self_.slot)] == state_.incarnations[raw(self_.slot)];
  state.incarnations = state_.incarnations;
  reply.state = std::move(state);
  const auto suspect = [&](LogId log, Generation at) {
    if (suspects_.size() < kMaxSuspects) suspects_.emplace(log, at);
  };
  for (const Slice& slice : reply.slices) {
    if (slice.damaged_at) suspect(slice.log.id, *slice.damaged_at);
    if (const auto seen = elsewhere_.find(slice.log.id); seen != elsewhere_.end()) {
      reply.elsewhere.push_back({seen->first, seen->second});
    }
  }
  for (const HeardHeartbeat& last : long_silences_) {
    if (!reply.slices.empty() && reply.slices[0].log.id.run == last.heartbeat.run)
      reply.heartbeats.push_back(last);
  }
  lacks_names_ = lacks_names_ || !reply.orphans.empty();
  if (!reply.problem.empty()) {
    suspect_catalogue_ = true;
    suspect_hosts_ = suspect_hosts_ || reply.problem == kDamagedHosts;
    if (const auto* read = std::get_if<Read>(&request)) {
      for (const ReadRange& want : read->ranges) suspect(want.log, want.from);
    }
  } else if (marked) {
    reply.problem = kLostRows;
  }
  return reply;
}

std::optional<Request> Collector::ask(Slot peer, LocalTime now) {
  std::optional<Request> request = peers_.ask(peer, damage_.spots(), now);
  share_state();
  return request;
}

void Collector::on_reply(Slot peer, const Reply& reply, LocalTime now) {
  if (peers_.note_machine(peer, reply.state.host)) identity_stored_ = false;
  std::set<LogId> differing;
  const bool stored = transact([&] {
    const std::uint64_t repaired_before = counts_.entries_repaired;
    for (const RunFacts& run : reply.runs) index_.stage(run);
    for (const Slice& slice : reply.slices) {
      const Replica* replica = index_.find(slice.log.id);
      const bool held = replica != nullptr && replica->log == slice.log;
      if (held && index_.archive().compare(*replica, slice.entries) == Overlap::different) {
        differing.insert(slice.log.id);
        continue;
      }
      if (held && damage_.first_in(slice.log.id)) {
        counts_.entries_repaired += index_.archive().mend(*replica, slice.entries);
      }
      index_.stage(slice.log, slice.entries);
    }
    return counts_.entries_repaired != repaired_before;
  });
  if (stored) {
    for (const Slice& slice : reply.slices) admit_loss(peer, slice, now);
    for (const LogId log : differing) peers_.on_difference(peer, log);
    peers_.on_reply(peer, reply, now);
    note_sightings(reply);
    for (const Slice& slice : reply.slices) review_damage(reply, slice, now);
    for (const LogId log : differing) review_difference(peer, *reply.find(log));
    if (index_.has_loss_mark() && peers_.state().sure_of_all()) {
      index_.stage_caught_up();
      transact([] { return false; });
    }
  } else {
    peers_.on_failure(peer, false, now);
  }
  share_state();
}

// So that what is saved can be read from two collectors of one host while the third is away.
void Collector::note_sightings(const Reply& reply) {
  const std::vector<std::string>& hosts = peers_.state().slot_hosts;
  if (hosts.empty() || hosts.at(raw(reply.state.slot)) == hosts[raw(self_.slot)]) return;
  const std::lock_guard lock(mutex_);
  for (const Slice& slice : reply.slices) {
    const Replica* replica = index_.find(slice.log.id);
    if (replica == nullptr || replica->log != slice.log) continue;
    Extent& seen = elsewhere_[slice.log.id];
    if (slice.extent.end >= seen.end) seen = slice.extent;
  }
  if (std::ranges::any_of(reply.runs, &RunFacts::deleted)) {
    std::erase_if(elsewhere_, [&](const auto& seen) { return index_.find(seen.first) == nullptr; });
  }
}

// The entry may have been saved on just these two. To stop before it would be to say it never was.
void Collector::admit_loss(Slot peer, const Slice& theirs, LocalTime now) {
  const LogId log = theirs.log.id;
  const Replica* replica = index_.find(log);
  if (replica == nullptr || theirs.damaged_at != replica->extent.end) return;
  // A disk that is old or empty has no mark. It waits until nothing else keeps it from catching up.
  CollectorState otherwise = peers_.state();
  otherwise.heard |= damage_.note_unreadable(peer, {log, *theirs.damaged_at});
  const bool held_up = !peers_.state().sure_of(theirs.log) && otherwise.sure_of(theirs.log);
  if (!index_.has_loss_mark() && !held_up) return;
  const bool admitted = transact([&] {
    index_.stage_extent(log, theirs.extent);
    index_.stage(theirs.log, {});  // Its own rows may go further still.
    return false;
  });
  if (admitted) maintenance_.scrub_again(*index_.find(log), *theirs.damaged_at, now);
}

void Collector::review_damage(const Reply& reply, const Slice& slice, LocalTime now) {
  const LogId log = slice.log.id;
  const Replica* replica = index_.find(log);
  if (replica == nullptr) return;
  if (!slice.entries.empty()) {
    const auto at = damage_.forget(log, slice.entries.front().first, slice.entries.back().end());
    if (at) maintenance_.scrub_again(*replica, *at, now);
  }
  const std::optional<Extent> shorter = damage_.hopeless(reply, slice);
  if (!shorter) return;
  // To take back entries is to come back with an old disk, so it takes a new incarnation.
  peers_.renew({});
  share_state();
  const bool shortened = transact([&] {
    index_.stage_extent(log, *shorter);
    return false;
  });
  if (shortened) damage_.forget(log, shorter->end, Generation{~0ULL});
}

void Collector::review_difference(Slot peer, const Slice& theirs) {
  const LogId log = theirs.log.id;
  const Replica* replica = index_.find(log);
  if (replica == nullptr || theirs.extent.end < replica->extent.end ||
      !damage_.note_contradicted(peer, {log, replica->extent.end})) {
    return;
  }
  peers_.renew({});
  share_state();
  transact([&] {
    index_.stage_extent(log, index_.archive().erase_last_row(*replica));
    return true;
  });
}

void Collector::on_failure(Slot peer, LocalTime now) {
  peers_.on_failure(peer, true, now);
  share_state();
}

void Collector::note_if_abandoned(RunId run, const std::set<NodeId>& ended) {
  const auto known = index_.runs().find(run);
  if (known == index_.runs().end()) return;
  bool has_logs = false;
  std::set<NodeId> writers;
  for (const auto& [id, replica] : index_.replicas()) {
    if (id.run != run) continue;
    has_logs = true;
    if (!replica.extent.closing) writers.insert(replica.log.info.root);
  }
  if (has_logs && writers.empty()) return;
  if (!ended.contains(kLauncher) && !(has_logs && std::ranges::includes(ended, writers))) return;
  transact([&] {
    index_.stage({known->second.info, kAbandoned});
    return false;
  });
}

void Collector::review_silences(LocalTime now) {
  if (now < review_silences_at_) return;
  review_silences_at_ = now + kSecond;
  signs_.expire(index_.runs(), now);
  std::vector<HeardHeartbeat> silences = signs_.long_silences(index_.runs(), now);
  const std::lock_guard lock(mutex_);
  long_silences_ = std::move(silences);
}

void Collector::maintain(const Maintenance::Clock& clock) {
  const LocalTime now = clock();
  review_silences(now);
  if (now < maintain_after_) return;
  damage_.forget_deleted(index_);
  std::unique_lock lock(mutex_);
  const std::set<Spot> suspects = std::exchange(suspects_, {});
  const bool suspect_catalogue = std::exchange(suspect_catalogue_, false);
  const bool lacks_names = std::exchange(lacks_names_, false);
  if (std::exchange(suspect_hosts_, false)) peers_.list_again();
  lock.unlock();

  const bool done = transact([&] {
    if (suspect_catalogue || lacks_names) index_.mend_catalogue();
    if (lacks_names) index_.stage_spares();
    for (const auto& [log, from] : suspects) {
      const Replica* replica = index_.find(log);
      if (replica == nullptr) continue;
      const Slice slice = index_.archive().read(*replica, from, replica->extent.end);
      if (slice.damaged_at) damage_.add(log, *slice.damaged_at);
    }
    return now >= maintenance_.due() && maintenance_.step(clock, damage_);
  });
  if (done) return;
  maintenance_.start_over();
  maintain_after_ = now + kPauseAfterDiskFailure;
}

LocalTime Collector::due() const { return std::min(peers_.due(), maintenance_due()); }

bool Collector::is_complete() const {
  const auto closed = [](const auto& log) { return log.second.extent.closing.has_value(); };
  return peers_.state().sure_of_all() && !index_.replicas().empty() &&
         std::ranges::all_of(index_.replicas(), closed) &&
         peers_.all_have_closed(index_.replicas().size());
}

void Collector::share_state() {
  const std::lock_guard lock(mutex_);
  state_ = peers_.state();
  marked_ = index_.has_loss_mark();
}

}  // namespace lastin
