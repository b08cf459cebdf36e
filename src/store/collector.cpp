#include "store/collector.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kMaxSuspects = 4096;
constexpr std::size_t kMaxPulses = 65'536;
constexpr Nanos kPulseLife = 10 * kSecond;
constexpr Nanos kPauseAfterDiskFailure = 500 * kMilli;

}  // namespace

Collector::Collector(Disk& disk, Identity self, Incarnation incarnation, LocalTime now)
    : disk_(disk),
      self_(std::move(self)),
      holdings_(disk, self_.slot),
      peers_(holdings_, self_, incarnation),
      upkeep_(holdings_, now),
      standing_(peers_.standing()) {
  const std::optional<Identity> stored = holdings_.archive().identity();
  if (stored && (stored->slot != self_.slot || stored->slots != self_.slots)) {
    throw BadInput(fmt::format(
        "the data belongs to collector {} of {}, but --collectors makes this one {} of {}; keep "
        "the list's length and order, or use an empty folder",
        raw(stored->slot) + 1, stored->slots, raw(self_.slot) + 1, self_.slots));
  }
  identity_stored_ = stored == self_;
}

template <class Work>
bool Collector::transact(Work work) {
  try {
    const bool written = work();
    if (!identity_stored_) holdings_.archive().put(self_);
    if (holdings_.commit(written || !identity_stored_)) {
      ++counts_.syncs;
      identity_stored_ = true;
      problem_.clear();
    }
    return true;
  } catch (const DiskCorrupt&) {
    throw;
  } catch (const DiskFailure& failure) {
    holdings_.roll_back();
    ++counts_.disk_failures;
    problem_ = failure.what();
    return false;
  }
}

std::vector<Reply> Collector::serve(std::span<const Request> requests, LocalTime now) {
  for (const Request& request : requests) {
    if (const auto* peer = std::get_if<Changes>(&request)) {
      peers_.note(peer->asker, peer->incarnation);
    }
    const auto* write = std::get_if<Write>(&request);
    if (write != nullptr && write->pulse && pulses_.size() < kMaxPulses) {
      pulses_[{write->pulse->run, write->pulse->node}] = {*write->pulse, now};
    }
  }
  // Before the sync, so that no query shows what it stores together with a replaced incarnation.
  share_standing();
  const bool stored = transact([&] {
    for (const Request& request : requests) {
      const auto* write = std::get_if<Write>(&request);
      if (write == nullptr) continue;
      for (const RunFacts& run : write->runs) holdings_.stage(run);
      for (const Parcel& parcel : write->parcels) {
        const Slot last = std::ranges::max(parcel.log.replicas);
        if (raw(last) < self_.slots && !holdings_.stage(parcel.log, parcel.entries)) peers_.hurry();
      }
    }
    return false;
  });
  std::vector<Reply> replies;
  for (const Request& request : requests) {
    replies.push_back(reply_to(request, now));
    if (!stored && std::holds_alternative<Write>(request)) replies.back().problem = problem_;
  }
  return replies;
}

Reply Collector::reply_to(const Request& request, LocalTime now) {
  Reply reply{peers_.standing()};
  try {
    if (const auto* write = std::get_if<Write>(&request)) {
      for (const Parcel& parcel : write->parcels) {
        const Replica* replica = holdings_.find(parcel.log.id);
        if (replica == nullptr || replica->log != parcel.log) continue;
        reply.slices.push_back({replica->log, replica->extent});
      }
    } else if (const auto* changes = std::get_if<Changes>(&request)) {
      const bool same_life = changes->asked == reply.standing.incarnations[raw(self_.slot)];
      holdings_.changes(changes->asker, same_life ? changes->after : 0, reply);
    } else {
      for (const auto& [who, heard] : pulses_) {
        reply.pulses.push_back({heard.first, now - heard.second});
      }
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
      std::ranges::count_if(holdings_.runs(), [](const auto& run) { return !run.second.deleted; }));
  health.logs = holdings_.replicas().size();
  health.disk_bytes = disk_.size_bytes();
  health.logs_behind = peers_.logs_behind();
  health.damaged_spots = damage_.spots().size();
  health.generations_stored = holdings_.generations_stored();
  return health;
}

// What is absent counts only if this collector was sure before it looked. What is present counts
// with the incarnations known after it looked, since only later ones are bound to be given it.
Reply Collector::query(const Request& request, Disk& view) {
  std::unique_lock lock(mutex_);
  Standing standing = standing_;
  lock.unlock();
  const Holdings::Least least = holdings_.least_for(request);
  Reply reply = answer(Archive(view), request);
  if (reply.problem.empty() &&
      (reply.runs.size() < least.runs || reply.slices.size() < least.slices)) {
    reply.problem = "its catalogue is damaged";
  }

  lock.lock();
  standing.caught_up = standing.caught_up && standing.incarnations[raw(self_.slot)] ==
                                                 standing_.incarnations[raw(self_.slot)];
  standing.incarnations = standing_.incarnations;
  reply.standing = std::move(standing);
  const auto suspect = [&](LogId log, Generation at) {
    if (suspects_.size() < kMaxSuspects) suspects_.emplace(log, at);
  };
  for (const Slice& slice : reply.slices) {
    if (slice.damaged_at) suspect(slice.log.id, *slice.damaged_at);
  }
  if (!reply.problem.empty()) {
    suspect_catalogue_ = true;
    if (const auto* read = std::get_if<Read>(&request)) {
      for (const Want& want : read->wants) suspect(want.log, want.from);
    }
  }
  return reply;
}

std::optional<Request> Collector::ask(Slot peer, LocalTime now) {
  std::optional<Request> request = peers_.ask(peer, damage_.spots(), now);
  if (request) share_standing();
  return request;
}

void Collector::on_reply(Slot peer, const Reply& reply, LocalTime now) {
  const bool stored = transact([&] {
    const std::uint64_t repaired_before = counts_.entries_repaired;
    for (const RunFacts& run : reply.runs) holdings_.stage(run);
    for (const Slice& slice : reply.slices) {
      const Replica* replica = holdings_.find(slice.log.id);
      if (replica != nullptr && damage_.first_in(slice.log.id)) {
        counts_.entries_repaired += holdings_.archive().mend(*replica, slice.entries);
      }
      holdings_.stage(slice.log, slice.entries);
    }
    return counts_.entries_repaired != repaired_before;
  });
  if (stored) {
    peers_.on_reply(peer, reply, now);
    for (const Slice& slice : reply.slices) review_damage(peer, slice, now);
  } else {
    peers_.on_failure(peer, false, now);
  }
  share_standing();
}

void Collector::review_damage(Slot peer, const Slice& slice, LocalTime now) {
  const LogId log = slice.log.id;
  const Replica* replica = holdings_.find(log);
  if (replica == nullptr) return;
  if (!slice.entries.empty()) {
    const auto at = damage_.forget(log, slice.entries.front().first, slice.entries.back().end());
    if (at) upkeep_.scrub_again(*replica, *at, now);
  }
  const std::optional<Extent> shorter = damage_.hopeless(peer, slice);
  if (!shorter) return;
  // To take back entries is to come back with an old disk, so it takes a new incarnation.
  peers_.renew({});
  share_standing();
  const bool shortened = transact([&] {
    holdings_.stage_shortened(log, *shorter);
    return false;
  });
  if (shortened) damage_.forget(log, shorter->end, Generation{~0ULL});
}

void Collector::on_failure(Slot peer, LocalTime now) {
  peers_.on_failure(peer, true, now);
  share_standing();
}

void Collector::tidy(LocalTime now) {
  if (now < tidy_after_) return;
  std::erase_if(pulses_, [&](const auto& pulse) { return now - pulse.second.second > kPulseLife; });
  damage_.forget_deleted(holdings_);
  std::unique_lock lock(mutex_);
  const std::set<Spot> suspects = std::exchange(suspects_, {});
  const bool suspect_catalogue = std::exchange(suspect_catalogue_, false);
  lock.unlock();

  const bool done = transact([&] {
    if (suspect_catalogue) holdings_.mend_catalogue();
    for (const auto& [log, from] : suspects) {
      const Replica* replica = holdings_.find(log);
      if (replica == nullptr) continue;
      const Slice slice = holdings_.archive().read(*replica, from, replica->extent.end);
      if (slice.damaged_at) damage_.add(log, *slice.damaged_at);
    }
    return now >= upkeep_.due() && upkeep_.step(now, damage_);
  });
  if (done) return;
  upkeep_.start_over();
  tidy_after_ = now + kPauseAfterDiskFailure;
}

LocalTime Collector::due() const {
  return std::min(peers_.due(), std::max(upkeep_.due(), tidy_after_));
}

void Collector::share_standing() {
  const std::lock_guard lock(mutex_);
  standing_ = peers_.standing();
}

}  // namespace lastin
