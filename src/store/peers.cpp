#include "store/peers.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// Also lets a writer deliver what a peer got first, so that nothing is sent twice.
constexpr Nanos kPause = 250 * kMilli;
constexpr Nanos kShortPause = 20 * kMilli;
constexpr std::size_t kMaxWants = 256;

}  // namespace

Peers::Peers(const Holdings& holdings, const Identity& self, Incarnation incarnation)
    : holdings_(holdings),
      standing_{self.slot, std::vector<Incarnation>(self.slots), false, 1ULL << raw(self.slot),
                self.host},
      peers_(self.slots) {
  own() = incarnation;
  peers_[raw(self.slot)].due = LocalTime::never();
}

std::size_t Peers::logs_behind() const {
  std::set<LogId> logs;
  for (const Peer& peer : peers_) {
    for (const auto& [log, end] : peer.ahead) logs.insert(log);
  }
  return logs.size();
}

// Never backwards: a dead incarnation's last message may arrive after its successor's first.
void Peers::note(Slot slot, Incarnation incarnation) {
  if (slot == standing_.slot || raw(slot) >= peers_.size()) return;
  Incarnation& known = standing_.incarnations[raw(slot)];
  if (incarnation <= known) return;
  known = incarnation;
  peers_[raw(slot)].due = {};
}

void Peers::renew(Incarnation after) {
  own() = Incarnation{raw(std::max(own(), after)) + 1};
  standing_.caught_up = false;
  standing_.heard = 1ULL << raw(standing_.slot);
  for (Peer& peer : peers_) {
    peer.listed_by = {};
    peer.listed = peer.excused = false;
  }
}

void Peers::hurry() {
  for (Peer& peer : peers_) {
    if (peer.excused || peer.due == LocalTime::never()) continue;
    peer.hurried = true;
    peer.due = {};
  }
}

std::vector<Want> Peers::wants(Slot slot, const std::set<Spot>& damage) {
  std::set<LogId> taken;
  for (const Peer& other : peers_) {
    const Read* read = other.asked ? std::get_if<Read>(&*other.asked) : nullptr;
    if (read == nullptr || other.excused) continue;
    for (const Want& want : read->wants) taken.insert(want.log);
  }
  std::vector<Want> found;
  const auto want = [&](LogId log, Generation from, Generation end) {
    if (found.size() < kMaxWants && taken.insert(log).second) found.push_back({log, from, end});
  };
  for (const auto& [log, end] : peers_[raw(slot)].ahead) {
    want(log, holdings_.find(log)->extent.end, end);
  }
  for (const auto& [log, at] : damage) {
    const Replica* replica = holdings_.find(log);
    if (replica != nullptr && replica->log.lives_on(slot)) {
      want(log, at, std::min(replica->extent.end, Block::holding(at, 0).last() + 1));
    }
  }
  return found;
}

std::optional<Request> Peers::ask(Slot slot, const std::set<Spot>& damage, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  if (peer.asked || now < peer.due) return std::nullopt;
  review();
  std::vector<Want> wanted;
  if (std::exchange(peer.fetch_next, false)) wanted = wants(slot, damage);
  if (!wanted.empty()) {
    peer.asked = Read{std::move(wanted)};
  } else if (!heard(raw(slot)) && peer.listed && !peer.ahead.empty() && !peer.excused) {
    // Another peer is serving the rest. Asking for changes would only move the goal.
    peer.fetch_next = true;
    peer.due = now + kShortPause;
  } else {
    peer.asked = Changes{standing_.slot, own(), peer.listed_by, peer.cursor};
  }
  return peer.asked;
}

void Peers::on_reply(Slot slot, const Reply& reply, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  const Request asked = *std::exchange(peer.asked, std::nullopt);
  const Incarnation theirs = reply.standing.incarnations[raw(slot)];
  const Incarnation mine = reply.standing.incarnations[raw(standing_.slot)];
  note(slot, theirs);
  if (mine > own()) renew(mine);  // An earlier incarnation had a faster clock.
  if (theirs != peer.listed_by) peer = {.listed_by = theirs};

  if (const auto* read = std::get_if<Read>(&asked)) {
    on_entries(peer, *read, reply, now);
  } else if (!reply.problem.empty()) {
    on_failure(slot, true, now);
  } else if (const auto& changes = std::get<Changes>(asked);
             changes.incarnation == own() &&
             (changes.asked == theirs ? changes.after : 0) == peer.cursor) {
    on_changes(peer, reply, now);
  }
  review();
}

void Peers::on_changes(Peer& peer, const Reply& reply, LocalTime now) {
  for (const Slice& slice : reply.slices) peer.ahead[slice.log.id] = slice.extent.end;
  peer.cursor = reply.cursor;
  peer.listed = peer.listed || !reply.more;
  peer.fetch_next = !reply.more;
  const bool waited_for = !heard(raw(reply.standing.slot)) && !peer.excused;
  peer.due = reply.more || waited_for || std::exchange(peer.hurried, false) ? now : now + kPause;
  peer.excused = false;
}

void Peers::on_entries(Peer& peer, const Read& read, const Reply& reply, LocalTime now) {
  const bool helped = std::ranges::any_of(read.wants, [&](const Want& want) {
    const Slice* slice = reply.find(want.log);
    return slice != nullptr && !slice->entries.empty();
  });
  peer.fetch_next = helped;
  peer.excused = !helped;
  peer.due = helped ? now : now + kShortPause;
}

void Peers::on_failure(Slot slot, bool its_fault, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  peer.asked.reset();
  peer.fetch_next = false;
  peer.excused = peer.excused || its_fault;
  peer.due = now + kPause;
  review();
}

void Peers::review() {
  bool waiting = false;
  for (std::size_t slot = 0; slot < peers_.size(); ++slot) {
    Peer& peer = peers_[slot];
    std::erase_if(peer.ahead, [&](const auto& target) {
      const Replica* replica = holdings_.find(target.first);
      return replica == nullptr || replica->extent.end >= target.second;
    });
    if (peer.listed && peer.ahead.empty()) standing_.heard |= 1ULL << slot;
    waiting = waiting || !(heard(slot) || peer.excused);
  }
  standing_.caught_up = standing_.caught_up || !waiting;
}

LocalTime Peers::due() const {
  LocalTime due = LocalTime::never();
  for (const Peer& peer : peers_) {
    if (!peer.asked) due = std::min(due, peer.due);
  }
  return due;
}

}  // namespace lastin
