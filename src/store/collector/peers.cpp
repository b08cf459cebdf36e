#include "store/collector/peers.h"

#include <algorithm>
#include <utility>

namespace lastin {
namespace {

// Also lets a writer deliver what a peer got first, so that nothing is sent twice.
constexpr Nanos kPause = 250 * kMilli;
// With a peer that had nothing more. Collectors share the application's cores, and each question
// wakes three threads.
constexpr Nanos kCalmPause = kSecond;
constexpr Nanos kShortPause = 20 * kMilli;
constexpr Nanos kLate = 500 * kMilli;
constexpr std::size_t kMaxRanges = 256;

}  // namespace

Peers::Peers(const ReplicaIndex& index, const Identity& self, Incarnation incarnation,
             std::uint64_t twins, std::vector<PeerMachine> machines, bool has_all_addresses)
    : index_(index),
      state_{self.slot, std::vector<Incarnation>(self.slots),
             false,     1ULL << raw(self.slot),
             self.host, twins},
      peers_(self.slots),
      machines_(std::move(machines)),
      has_all_addresses_(has_all_addresses) {
  own() = incarnation;
  note_machine(self.slot, self.host);
  find_hosts();
  peers_[raw(self.slot)].due = LocalTime::never();
}

std::size_t Peers::logs_behind() const {
  std::set<LogId> logs;
  for (const Peer& peer : peers_) {
    for (const auto& [log, end] : peer.ahead) logs.insert(log);
  }
  return logs.size();
}

bool Peers::all_have_closed(std::size_t logs) const {
  return std::ranges::all_of(peers_, [&](const Peer& peer) {
    return peer.due == LocalTime::never() || peer.excused || peer.closed.size() >= logs;
  });
}

// Never backwards: a dead incarnation's last message may arrive after its successor's first.
void Peers::note(Slot slot, Incarnation incarnation) {
  if (slot == state_.slot || raw(slot) >= peers_.size()) return;
  Incarnation& known = state_.incarnations[raw(slot)];
  if (incarnation <= known) return;
  known = incarnation;
  peers_[raw(slot)].due = {};
}

bool Peers::note_machine(Slot slot, const std::string& name) {
  if (machines_.empty() || std::exchange(machines_[raw(slot)].name, name) == name) return false;
  find_hosts();
  return true;
}

// A list may give one machine under two addresses. One that has never answered may be another.
void Peers::find_hosts() {
  std::vector<std::string> hosts;
  std::ranges::transform(machines_, std::back_inserter(hosts), &PeerMachine::listed_host);
  const std::vector<std::string> listed = hosts;
  for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
    const std::string& name = machines_[slot].name;
    if (name.empty()) continue;
    const auto first = std::ranges::find(machines_, name, &PeerMachine::name) - machines_.begin();
    std::ranges::replace(hosts, std::string(hosts[slot]), std::string(hosts[first]));
  }
  // Machines that were made from one image may all give its name.
  if (!has_all_addresses_ && std::set(hosts.begin(), hosts.end()).size() == 1) hosts = listed;
  state_.slot_hosts = hosts_matter(hosts) ? std::move(hosts) : std::vector<std::string>();
}

void Peers::asked_by(Slot slot, Incarnation incarnation) {
  note(slot, incarnation);
  if (standing_ == Standing::outdone) standing_ = Standing::called;
}

void Peers::renew(Incarnation after) {
  own() = Incarnation{raw(std::max(own(), after)) + 1};
  standing_ = Standing::latest;
  start_over();
}

void Peers::start_over() {
  state_.caught_up = false;
  state_.heard = 1ULL << raw(state_.slot);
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

void Peers::list_again() {
  for (Peer& peer : peers_) peer.cursor = 0;
}

std::vector<ReadRange> Peers::ranges(Slot slot, const std::set<Spot>& damage) {
  std::set<LogId> taken;
  for (const Peer& other : peers_) {
    const Read* read = other.asked ? std::get_if<Read>(&*other.asked) : nullptr;
    if (read == nullptr || other.excused || other.late) continue;
    for (const ReadRange& want : read->ranges) taken.insert(want.log);
  }
  std::vector<ReadRange> found;
  const auto want = [&](LogId log, Generation from, Generation end) {
    if (found.size() < kMaxRanges && taken.insert(log).second) found.push_back({log, from, end});
  };
  Peer& peer = peers_[raw(slot)];
  for (const auto& [log, end] : peer.ahead) {
    const Replica& own = *index_.find(log);
    // With the last entry that is here, so that no other version's entries are put after it.
    const bool overlaps = own.extent.end > std::max(own.log.info.first, peer.compared_at[log]);
    want(log, Generation{raw(own.extent.end) - (overlaps ? 1 : 0)}, end);
  }
  for (const auto& [log, at] : damage) {
    const Replica* replica = index_.find(log);
    if (replica != nullptr && replica->log.lives_on(slot)) {
      want(log, at, std::min(replica->extent.end, Block::holding(at, 0).last() + 1));
    }
  }
  return found;
}

std::optional<Request> Peers::ask(Slot slot, const std::set<Spot>& damage, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  if (peer.asked && now >= peer.late_at && !std::exchange(peer.late, true)) review();
  if (peer.asked || now < peer.due) return std::nullopt;
  damaged_ = !damage.empty();
  peer.late = false;
  peer.late_at = now + kLate;
  review();
  std::vector<ReadRange> wanted;
  if (std::exchange(peer.fetch_next, false)) wanted = ranges(slot, damage);
  if (!wanted.empty()) {
    peer.asked = Read{std::move(wanted)};
  } else if (!heard(raw(slot)) && peer.listed && !peer.ahead.empty() && !peer.excused) {
    // Another peer is serving the rest. Asking for changes would only move the goal.
    peer.fetch_next = true;
    peer.due = now + kShortPause;
  } else {
    peer.asked = Changes{state_.slot, own(), peer.listed_by, peer.cursor};
  }
  return peer.asked;
}

void Peers::on_reply(Slot slot, const Reply& reply, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  const Request asked = *std::exchange(peer.asked, std::nullopt);
  const Incarnation theirs = reply.state.incarnations[raw(slot)];
  const Incarnation mine = reply.state.incarnations[raw(state_.slot)];
  note(slot, theirs);
  if (mine > own() && standing_ != Standing::called) {
    standing_ = Standing::outdone;
    start_over();
    return on_failure(slot, false, now);
  }
  if (mine > own()) renew(mine);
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
  if (std::holds_alternative<Changes>(asked) && peer.due == now + kPause && peer.ahead.empty() &&
      reply.problem.empty() && state_.sure_of_all() && reply.state.sure_of_all() &&
      reply.state.incarnations == state_.incarnations && !damaged_ && state_.slot_hosts.empty()) {
    peer.due = now + kCalmPause;
  }
}

void Peers::on_changes(Peer& peer, const Reply& reply, LocalTime now) {
  for (const Slice& slice : reply.slices) {
    peer.ahead[slice.log.id] = slice.extent.end;
    if (slice.extent.closing) peer.closed.insert(slice.log.id);
  }
  peer.cursor = reply.cursor;
  peer.listed = peer.listed || !reply.more;
  peer.fetch_next = !reply.more;
  const bool waited_for = !heard(raw(reply.state.slot)) && !peer.excused;
  peer.due = reply.more || waited_for || std::exchange(peer.hurried, false) ? now : now + kPause;
  peer.excused = false;
}

void Peers::on_entries(Peer& peer, const Read& read, const Reply& reply, LocalTime now) {
  bool helped = false;
  for (const ReadRange& want : read.ranges) {
    const Slice* slice = reply.find(want.log);
    const Replica* own = index_.find(want.log);
    if (slice == nullptr || own == nullptr) continue;
    const bool gave = !slice->entries.empty() && slice->entries[0].first <= want.from;
    if (!gave && !slice->damaged_at) continue;
    // An entry that the peer cannot read is not compared, and the next request begins after it.
    const bool only_overlapped =
        peer.ahead.contains(want.log) &&
        std::exchange(peer.compared_at[want.log], own->extent.end) != own->extent.end;
    helped = helped || gave || only_overlapped;
  }
  peer.fetch_next = helped;
  peer.excused = !helped;
  peer.due = helped ? now : now + kShortPause;
}

void Peers::on_difference(Slot slot, LogId log) {
  peers_[raw(slot)].ahead.erase(log);
  peers_[raw(slot)].compared_at.erase(log);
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
  std::size_t unheard = 0;
  bool late = false;
  for (std::size_t slot = 0; slot < peers_.size(); ++slot) {
    Peer& peer = peers_[slot];
    std::erase_if(peer.ahead, [&](const auto& target) {
      const Replica* replica = index_.find(target.first);
      return replica == nullptr || replica->extent.end >= target.second;
    });
    if (peer.ahead.empty()) peer.compared_at.clear();
    if (peer.listed && peer.ahead.empty()) state_.heard |= 1ULL << slot;
    if (heard(slot)) continue;
    ++unheard;
    waiting = waiting || !peer.excused;
    late = peer.asked && peer.late;
  }
  // One slow peer holds it up no more than a dead one would.
  state_.caught_up = state_.caught_up || !waiting || (unheard == 1 && late);
}

LocalTime Peers::due() const {
  LocalTime due = LocalTime::never();
  for (const Peer& peer : peers_) {
    if (!peer.asked || !peer.late) due = std::min(due, peer.asked ? peer.late_at : peer.due);
  }
  return due;
}

}  // namespace lastin
