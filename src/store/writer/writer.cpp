#include "store/writer/writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "store/log/codec.h"

namespace lastin {
namespace {

constexpr Nanos kRetryPause = 50 * kMilli;
// Barriers take turns when there is more to send than fits, and none gets all of a request.
constexpr std::size_t kParcelBytes = kCarryBytes / 2;
// A heartbeat lists every barrier that waits, and with many barriers that list changes all the
// time.
constexpr Nanos kLeastHeartbeatPause = 100 * kMilli;
constexpr std::size_t kMaxParcels = 4096;

std::optional<std::size_t> replica_on(const Log& log, Slot slot) {
  const auto found = std::ranges::find(log.replicas, slot);
  if (found == log.replicas.end()) return std::nullopt;
  return found - log.replicas.begin();
}

}  // namespace

Writer::Writer(RunInfo run, NodeId node, std::vector<std::string> hosts, std::size_t buffer_records,
               std::size_t batch_records)
    : run_{std::move(run)},
      heartbeat_(Heartbeat{run_.info.id, node}),
      hosts_(std::move(hosts)),
      placing_(hosts_.size() > kReplicas),
      buffer_records_(std::max<std::size_t>(buffer_records, 1)),
      batch_records_(batch_records),
      peers_(hosts_.size()) {}

Writer::Writer(const Write& spool, std::size_t slots) : run_(spool.runs.at(0)), peers_(slots) {
  for (const Parcel& parcel : spool.parcels) {
    for (const Slot slot : parcel.log.replicas) {
      if (raw(slot) >= slots) {
        throw BadInput(
            fmt::format("the records belong to a store of more than {} collectors; "
                        "give the --collectors that the run had",
                        slots));
      }
      peers_[raw(slot)].used = true;
    }
    logs_.emplace(
        parcel.log.id.barrier,
        Outgoing{Outbox(parcel.log, parcel.entries), {}, may_have_rival(parcel.log.info)});
  }
}

// A barrier of all nodes cannot trigger unless each agrees on its root.
bool Writer::may_have_rival(const BarrierInfo& info) const {
  return !info.members.empty() && info.members.size() < run_.info.nodes;
}

void Writer::place_all(const CollectorState& state) {
  if (!state.slot_hosts.empty()) hosts_ = state.slot_hosts;
  if (!state.caught_up) return;  // It may not know its peers' machines yet.
  placing_ = false;
  for (const BarrierId barrier : std::exchange(unplaced_, {})) {
    Outbox& outbox = *find(barrier);
    outbox.move_to(place(outbox.log().id, hosts_));
    for (const Slot slot : outbox.log().replicas) peers_[raw(slot)].used = true;
  }
}

Outbox* Writer::find(BarrierId barrier) {
  logs_.insert(quiet_logs_.extract(barrier));
  const auto found = logs_.find(barrier);
  return found == logs_.end() ? nullptr : &found->second.outbox;
}

void Writer::open(BarrierId barrier, const BarrierInfo& info) {
  if (opened_.contains(barrier)) return;
  const LogId id{run_.info.id, barrier};
  add_log({id, info, place(id, hosts_)});
  if (placing_) unplaced_.insert(barrier);
}

Outbox& Writer::add_log(const Log& log) {
  const BarrierId barrier = log.id.barrier;
  for (const Slot slot : log.replicas) peers_[raw(slot)].used = true;
  logs_.emplace(
      barrier,
      Outgoing{Outbox(log, buffer_records_, batch_records_), {}, may_have_rival(log.info)});
  if (stopped_) find(barrier)->stop(*stopped_);
  opened_.insert(barrier);
  return *find(barrier);
}

void Writer::succeed(RedoLog& redo) {
  for (const auto& [barrier, tail] : sealed_.emplace(redo).tails()) {
    add_log(tail.log).resume(tail);
    if (!tail.placed) unplaced_.insert(barrier);
  }
}

void Writer::write_ahead() {
  if (!sealed_) return;
  // A successor records again what was not sealed, and would count it in a second window.
  if (std::exchange(has_new_path_totals_, false)) seal();
  for (const auto& [barrier, log] : logs_) sealed_->note(log.outbox, !unplaced_.contains(barrier));
  sealed_->commit();
}

void Writer::append(BarrierId barrier, Record record) {
  if (Outbox* outbox = find(barrier)) outbox->append(std::move(record));
}

void Writer::append_columns(BarrierId barrier, RecordColumns& columns) {
  if (Outbox* outbox = find(barrier)) outbox->append(columns);
}

void Writer::drop(BarrierId barrier, Generation first, std::uint64_t count,
                  const std::string& reason) {
  if (Outbox* outbox = find(barrier)) outbox->drop(first, count, reason);
}

void Writer::close(BarrierId barrier, const std::string& failure) {
  if (Outbox* outbox = find(barrier)) outbox->close(failure);
  waiting_for({barrier});
}

void Writer::add_totals(TotalsWindow window) {
  if (stopped_ || (sealed_ && !sealed_->take_once(window))) return;
  has_new_path_totals_ = has_new_path_totals_ || (window.path && !window.is_set_up());
  const std::string log = totals_log_of(heartbeat_->node).name;
  for (std::string& piece : encode_totals(std::move(window))) add_piece(log, std::move(piece));
}

const Writer::Outgoing* Writer::totals_log() const {
  const BarrierId id = id_of_pieces(totals_log_of(heartbeat_->node).name);
  const auto& logs = logs_.contains(id) ? logs_ : quiet_logs_;
  const auto found = logs.find(id);
  return found != logs.end() ? &found->second : nullptr;
}

void Writer::add_interim(InterimPiece piece) {
  if (totals_log_ == std::nullopt) {
    const Outgoing* const log = totals_log();
    if (log == nullptr || placing_) return;
    totals_log_ = log->outbox.log();
  }
  const auto bytes = std::make_shared<const std::string>(std::move(piece.bytes));
  for (const Slot slot : totals_log_->replicas) peers_[raw(slot)].interim.put(piece.slot, bytes);
}

// They replace those of earlier windows, so they must not overtake the windows themselves.
void Writer::attach_interim(Slot slot, Write& write) {
  Peer& peer = peers_[raw(slot)];
  if (peer.interim.empty() || peer.failing) return;
  if (const Outgoing* const log = totals_log()) {
    const auto sent = peer.sent_to.find(totals_log_->id.barrier);
    const std::optional<Generation> end =
        sent != peer.sent_to.end() ? sent->second : log->acked[*replica_on(*totals_log_, slot)];
    if (end < log->outbox.sealed()) return;
  }
  write.parcels.push_back({*totals_log_, peer.interim.take(kParcelBytes)});
}

void Writer::add_piece(const std::string& log, std::string piece) {
  if (stopped_) return;
  const BarrierId id = id_of_pieces(log);
  open(id, {log, {}, heartbeat_->node});
  if (Outbox* outbox = find(id)) outbox->append_totals(std::move(piece));
}

void Writer::waiting_for(const Waiting& waiting) {
  if (!waiting.missing.empty()) {
    waiting_[waiting.barrier] = waiting;
  } else if (waiting_.erase(waiting.barrier) == 0) {
    return;
  }
  heartbeat_soon();
}

void Writer::silent(const Silence& silence) {
  if (silence == heartbeat_->silent) return;
  heartbeat_->silent = silence;
  // This node may be the root of nothing.
  for (std::size_t slot = 0; slot < kReplicas; ++slot) peers_[slot].used = true;
  heartbeat_soon();
}

void Writer::heartbeat_soon() {
  for (Peer& peer : peers_) {
    peer.heartbeat_due =
        std::min(peer.heartbeat_due, peer.heartbeat_sent_at + kLeastHeartbeatPause);
  }
}

void Writer::seal() {
  for (auto& [barrier, log] : logs_) log.outbox.seal();
}

void Writer::stop(const std::string& reason) {
  stopped_ = reason;
  logs_.merge(quiet_logs_);
  for (auto& [barrier, log] : logs_) log.outbox.stop(reason);
}

void Writer::close_all() {
  const std::string text = fmt::format("{} before the barrier's end", kRecordingStopped);
  logs_.merge(quiet_logs_);
  for (auto& [barrier, log] : logs_) {
    log.outbox.close(log.outbox.log().holds_pieces() ? "" : text);
  }
}

std::vector<Parcel> Writer::parcels_for(Slot slot) {
  Peer& peer = peers_[raw(slot)];
  std::vector<Parcel> parcels;
  std::size_t bytes = 0;
  auto next = logs_.upper_bound(peer.served_last);
  for (std::size_t turn = 0; turn < logs_.size(); ++turn, ++next) {
    if (bytes >= kCarryBytes || parcels.size() >= kMaxParcels) break;
    if (next == logs_.end()) next = logs_.begin();
    const auto& [outbox, acked, claiming, taken_by_rival] = next->second;
    const std::optional<std::size_t> replica = replica_on(outbox.log(), slot);
    if (!replica || acked[*replica] >= outbox.due()) continue;
    peer.served_last = next->first;
    if (claiming && acked[*replica]) continue;
    // Scattered members can outweigh the entries.
    bytes += codec::encode(outbox.log().info.members).size();
    if (claiming) {
      parcels.push_back({outbox.log()});
      continue;
    }
    const Generation from = acked[*replica].value_or(outbox.oldest());
    // One entry is enough to show a collector that it must first fetch from its peers.
    const std::size_t budget = from < outbox.oldest() ? 1 : kParcelBytes;
    parcels.push_back({outbox.log(), outbox.entries(from, budget)});
    for (const Entry& entry : parcels.back().entries) bytes += entry.bytes.size();
  }
  return parcels;
}

std::optional<Request> Writer::ask(Slot slot, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  if (!peer.used || peer.busy || now < peer.not_before) return std::nullopt;
  peer.not_before = {};
  write_ahead();
  Write write;
  if (!peer.failing && !placing_) write.parcels = parcels_for(slot);
  if (write.parcels.empty() && now < peer.heartbeat_due) return std::nullopt;
  if (!peer.failing && !peer.has_run) write.runs.push_back(run_);
  // It rides along once it is half due.
  if (now >= peer.heartbeat_due || now >= peer.heartbeat_sent_at + kHeartbeatPeriod / 2) {
    write.heartbeat = heartbeat_;
    for (const auto& [barrier, waiting] : waiting_) write.heartbeat->waiting.push_back(waiting);
    peer.heartbeat_sent_at = now;
    peer.heartbeat_due = now + kHeartbeatPeriod;
  }
  peer.busy = true;
  peer.sent_run = !write.runs.empty();
  peer.sent_to.clear();
  for (const auto& [log, entries] : write.parcels) {
    peer.sent_to[log.id.barrier] =
        entries.empty() ? logs_.at(log.id.barrier).outbox.oldest() : entries.back().end();
  }
  attach_interim(slot, write);
  return write;
}

void Writer::on_reply(Slot slot, const Reply& reply, LocalTime now) {
  place_all(reply.state);
  if (!reply.state.caught_up) return on_failure(slot, now);
  Peer& peer = peers_[raw(slot)];
  peer.busy = false;
  // What one incarnation acknowledged stays good with all that it learns later, but not beyond it.
  if (peer.state && peer.state->incarnations[raw(slot)] != reply.state.incarnations[raw(slot)]) {
    peer.has_run = false;
    logs_.merge(quiet_logs_);
    for (auto& [barrier, log] : logs_) {
      if (const auto replica = replica_on(log.outbox.log(), slot)) log.acked[*replica].reset();
    }
  }
  peer.state = reply.state;
  peer.has_run = peer.has_run || (peer.sent_run && reply.problem.empty());

  bool advanced = false;
  for (const Slice& slice : reply.slices) {
    const auto log = logs_.find(slice.log.id.barrier);
    const auto sent = peer.sent_to.find(slice.log.id.barrier);
    if (log == logs_.end() || sent == peer.sent_to.end()) continue;
    const Log& own = log->second.outbox.log();
    if (const auto replica = replica_on(own, slot)) {
      log->second.taken_by_rival[*replica] = slice.log.info != own.info || slice.refuses_parcel();
      if (slice.log != own || slice.refuses_parcel()) continue;
      // What it holds past the parcel has not been compared, and may be an earlier writer's.
      const Generation end = std::min(slice.extent.end, sent->second);
      advanced = advanced || log->second.acked[*replica] < end;
      log->second.acked[*replica] = end;
    }
  }
  if (advanced) advanced_at_ = now;
  if (!reply.problem.empty()) return on_failure(slot, now + kHeartbeatPeriod / 2);
  peer.interim.on_stored();
  if (std::exchange(peer.failing, false)) logs_.merge(quiet_logs_);
  if (!peer.sent_to.empty() && !advanced) peer.not_before = now + kRetryPause;
  review();
  // Two acknowledgements that do not count together may do so once each has met the other.
  for (Peer& other : peers_) {
    if (&other == &peer || !other.state || peer.state->counts_with(*other.state)) continue;
    for (Peer* one : {&peer, &other}) {
      if (!settled()) one->heartbeat_due = std::min(one->heartbeat_due, now + kHeartbeatPeriod / 2);
    }
  }
}

void Writer::on_failure(Slot slot, LocalTime now) {
  Peer& peer = peers_[raw(slot)];
  peer.busy = false;
  peer.interim.on_failure();
  peer.failing = true;
  peer.not_before = peer.heartbeat_due = now + kRetryPause;
  review();
}

void Writer::review() {
  for (auto log = logs_.begin(); log != logs_.end();) {
    auto& [outbox, acked, claiming, taken_by_rival] = log->second;
    if (std::ranges::count(taken_by_rival, true) >= 2) {
      disputed_.push_back(outbox.log().info.name);
      log = logs_.erase(log);
      continue;
    }
    Generation everywhere = outbox.sealed();
    bool known_everywhere = true;
    for (std::size_t one = 0; one < kReplicas; ++one) {
      const std::size_t other = (one + 1) % kReplicas;
      const Peer& peer = peers_[raw(outbox.log().replicas[one])];
      if (acked[one] && acked[other]) {
        const CollectorState& second = *peers_[raw(outbox.log().replicas[other])].state;
        claiming = claiming && !peer.state->counts_with(second);
        if (peer.state->counts_with(second, outbox.log()))
          outbox.confirm(std::min(*acked[one], *acked[other]));
      }
      if (peer.failing) continue;
      everywhere = std::min(everywhere, acked[one].value_or(Generation{0}));
      known_everywhere = known_everywhere && acked[one];
    }
    outbox.release(everywhere);
    if (outbox.closed() && outbox.settled() && outbox.oldest() == outbox.sealed()) {
      outbox.add_to(retired_);
      log = logs_.erase(log);
    } else if (known_everywhere && outbox.settled() && outbox.empty()) {
      quiet_logs_.insert(logs_.extract(log++));
    } else {
      ++log;
    }
  }
}

LocalTime Writer::due() const {
  LocalTime due = LocalTime::never();
  for (const Peer& peer : peers_) {
    if (!peer.used || peer.busy) continue;
    due = std::min(due, peer.not_before != LocalTime{} ? peer.not_before : peer.heartbeat_due);
  }
  return due;
}

void Writer::bring_heartbeat_forward(LocalTime now) {
  for (Peer& peer : peers_) peer.heartbeat_due = std::min(peer.heartbeat_due, now);
}

bool Writer::can_rest_until(LocalTime time) const {
  std::size_t failing = 0;
  for (const Peer& peer : peers_) {
    if (!peer.used) continue;
    failing += peer.failing ? 1 : 0;
    if (!peer.failing && (!peer.state || peer.heartbeat_due < time)) return false;
  }
  if (failing > 1 || placing_) return false;
  for (const auto& [barrier, log] : logs_) {
    for (std::size_t replica = 0; replica < kReplicas; ++replica) {
      const Peer& peer = peers_[raw(log.outbox.log().replicas[replica])];
      if (peer.failing || (!log.claiming && log.acked[replica] >= log.outbox.due())) continue;
      const auto sent = peer.sent_to.find(barrier);
      if (log.claiming || !peer.busy || sent == peer.sent_to.end() ||
          sent->second < log.outbox.due()) {
        return false;
      }
    }
  }
  return true;
}

std::optional<Generation> Writer::confirmed(BarrierId barrier) const {
  const auto& logs = logs_.contains(barrier) ? logs_ : quiet_logs_;
  const auto found = logs.find(barrier);
  if (found == logs.end()) return std::nullopt;
  Delivery delivery;
  found->second.outbox.add_to(delivery);
  return found->second.outbox.log().info.first + (delivery.saved + delivery.dropped);
}

bool Writer::settled() const {
  return std::ranges::all_of(logs_, [](const auto& log) { return log.second.outbox.settled(); });
}

bool Writer::crowded() const {
  return std::ranges::any_of(logs_, [](const auto& log) { return log.second.outbox.crowded(); });
}

Delivery Writer::delivery() const {
  Delivery delivery = retired_;
  for (const auto& [barrier, log] : logs_) log.outbox.add_to(delivery);
  for (const auto& [barrier, log] : quiet_logs_) log.outbox.add_to(delivery);
  return delivery;
}

std::vector<Log> Writer::unannounced_logs() const {
  constexpr std::size_t kMostListed = 64;
  std::vector<Log> found;
  for (const auto& [barrier, log] : logs_) {
    if (found.size() < kMostListed && log.outbox.log().is_barrier() &&
        !log.outbox.is_known_to_store())
      found.push_back(log.outbox.log());
  }
  return found;
}

void Writer::correct_places(Log& log) const {
  if (is_placed_badly(log, hosts_)) log.replicas = place(log.id, hosts_);
}

Write Writer::spool() {
  write_ahead();
  Write write{{run_}};
  for (const auto& [barrier, log] : logs_) {
    if (log.outbox.settled()) continue;
    write.parcels.push_back({log.outbox.log(), log.outbox.entries(Generation{0}, SIZE_MAX)});
  }
  return write;
}

}  // namespace lastin
