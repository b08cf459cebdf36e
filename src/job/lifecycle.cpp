#include "job/lifecycle.h"

#include <utility>

namespace lastin {
namespace {

// How long a node that is leaving waits for its last words to be acknowledged.
constexpr Nanos kFarewellNs = kSecond;
// It repeats them often, since a child that misses them all takes this node for dead.
constexpr Nanos kRepeatNs = 40 * kMilli;
// After a failure, survivors stay to serve the walks of generations that did trigger.
constexpr Nanos kFailureLingerNs = 400 * kMilli;
// Told of another's failure, a node works on for this long. So an op that would fail in the same
// step does, and is named, however the race with the news went.
constexpr Nanos kHaltAfterNs = kFailureLingerNs / 2;
// When all nodes fail at once, each passes on many failures in one message.
constexpr Nanos kTellPeriodNs = 10 * kMilli;
constexpr Nanos kLeastCensusPauseNs = 2 * kMilli;
constexpr Nanos kMostCensusPauseNs = 100 * kMilli;
constexpr Nanos kDrainPeriodNs = 2 * kMilli;
// One log is enough to show that the run is incomplete, and `lastin recover` brings the others.
constexpr std::size_t kEnoughUnannouncedBytes = 8U << 10;

}  // namespace

void Stranded::add(const Stranded& more) {
  if (more.ops > 0 && (ops == 0 || more.first < first)) first = more.first;
  ops += more.ops;
}

void Lifecycle::Tally::add_unannounced(std::string_view logs) {
  if (unannounced_logs.size() < kEnoughUnannouncedBytes) unannounced_logs += logs;
}

Lifecycle::Lifecycle(const Layout& layout, Mesh& mesh, const FailureDetector& detector,
                     Listener& listener)
    : layout_(layout),
      mesh_(mesh),
      detector_(detector),
      listener_(listener),
      parent_(layout.world().parent(mesh.self())),
      children_(layout.world().children(mesh.self())),
      unready_(children_.size() + 1),
      untallied_(children_.size()) {
  if (parent_) mesh_.watch(*parent_);
  for (const NodeId child : children_) mesh_.watch(child);
}

void Lifecycle::tell_children(const ByteWriter& message) {
  for (const NodeId child : children_) mesh_.send(child, message.view());
}

void Lifecycle::start() {
  if (!std::exchange(start_called_, true)) count_ready();
}

void Lifecycle::count_ready() {
  if (--unready_ > 0) return;
  if (parent_) return mesh_.send(*parent_, mesh_.compose(MessageType::ready).view());
  begin();
}

void Lifecycle::begin() {
  ByteWriter& word = mesh_.compose(MessageType::start);
  listener_.pass_on_start(word);
  tell_children(word);
  listener_.on_start(mesh_.now());
}

void Lifecycle::take_census() {
  untallied_ = children_.size();
  tally_ = {};
  ByteWriter& out = mesh_.compose(MessageType::census);
  out.u8(last_census_ ? 1 : 0);
  out.u8(work_done_ ? 1 : 0);
  tell_children(out);
  if (work_done_) listener_.on_work_done();
}

bool Lifecycle::drained() {
  if (listener_.drain()) return true;
  drain_due_ = mesh_.now() + kDrainPeriodNs;
  return false;
}

bool Lifecycle::ready_to_answer() {
  if (ending() || !finishing_ || !untallied_ || (last_census_ && !drained())) return false;
  return untallied_ == 0 && listener_.idle();
}

// An idle node wakes only for a message. So if two censuses in a row find every node idle and the
// same counts, with as many messages received as sent, nothing can happen again.
void Lifecycle::answer_census() {
  untallied_.reset();
  for (const Lane lane : {Lane::application, Lane::profiler}) {
    tally_.work[raw(lane)].sent += mesh_.work(lane).sent;
    tally_.work[raw(lane)].received += mesh_.work(lane).received;
  }
  // The profiler's messages may then have been lost uncounted.
  if (recording_stopped_) tally_.work[raw(Lane::profiler)] = {};
  tally_.stranded.add({listener_.unfinished_ops(), mesh_.self()});
  if (last_census_) tally_.add_unannounced(listener_.unannounced_logs());
  const bool same = std::exchange(previous_tally_, tally_) == tally_;
  if (parent_) {
    ByteWriter& out = mesh_.compose(MessageType::tally);
    for (const WorkCount& count : tally_.work) {
      out.varint(count.sent);
      out.varint(count.received);
    }
    out.varint(tally_.stranded.ops);
    out.id(tally_.stranded.first);
    out.bytes(tally_.unannounced_logs);
    mesh_.send(*parent_, out.view());
  } else if (last_census_) {
    stop();
  } else if (!suspicion_) {
    const bool delivered = std::ranges::all_of(
        tally_.work, [](const WorkCount& count) { return count.sent == count.received; });
    last_census_ = same && delivered && std::exchange(work_done_, true);
    if (same && delivered) census_pause_ns_ = 0;
    // A program may call finish() with all its steps still to run, and asking does not hurry them.
    // So censuses come in pairs, ever further apart.
    confirming_ = delivered && (same || !confirming_);
    if (!confirming_)
      census_pause_ns_ = std::clamp(2 * census_pause_ns_, kLeastCensusPauseNs, kMostCensusPauseNs);
    due_ = mesh_.now() + (confirming_ ? 0 : census_pause_ns_);
  }
}

void Lifecycle::stop() {
  std::string& logs = tally_.unannounced_logs;
  if (!logs.empty() && listener_.announce_logs(logs)) logs.clear();
  ByteWriter& out = mesh_.compose(MessageType::stop);
  out.bytes(logs);
  tell_children(out);
  end(0);
}

void Lifecycle::end(Nanos linger_ns) {
  const LocalTime now = mesh_.now();
  lingered_ = linger_ns == 0;
  leave_by_ = now + kFarewellNs;
  due_ = now + (lingered_ ? kRepeatNs : linger_ns);
}

void Lifecycle::fail(const FailureReason& reason) {
  learn(reason, std::nullopt);
  halt();
}

void Lifecycle::give_up(Nanos timeout_ns) {
  time_out(timeout_ns);
  leave_by_ = due_;
}

void Lifecycle::learn(const FailureReason& reason, std::optional<NodeId> from) {
  if (reason_.empty()) {
    if (ending()) return;
    end(kFailureLingerNs);
    halt_due_ = mesh_.now() + kHaltAfterNs;
    gone_ = detector_.silent_peers();
    const NodeSet failed = reason.explain(layout_).nodes;
    if (!failed.contains(from.value_or(mesh_.self()))) gone_.add(failed);
  }
  bool grew = reason_.add(reason);
  if (reason.timeout_ns() > 0) grew |= reason_.add({detector_.silence(), reason.timeout_ns()});
  untold_ |= grew && !stopped_;
  if (grew && failure_) failure_ = reason_.explain(layout_);
}

void Lifecycle::halt() {
  if (reason_.empty() || failure_) return;
  failure_ = reason_.explain(layout_);
  listener_.on_failure();
}

void Lifecycle::tell_failure() {
  untold_ = false;
  tell_due_ = mesh_.now() + kTellPeriodNs;
  const Tree& world = layout_.world();
  NodeSet told;
  const auto add_neighbours = [&](NodeId node) {
    for (const NodeId child : world.children(node)) told.add(child);
    if (const auto parent = world.parent(node)) told.add(*parent);
  };
  add_neighbours(mesh_.self());
  // The news must get round the holes in the tree.
  for (const NodeId node : told.nodes()) {
    if (gone_.contains(node)) add_neighbours(node);
  }
  ByteWriter& out = mesh_.compose(MessageType::failure);
  reason_.encode(out);
  for (const NodeId node : told.nodes()) {
    if (node != mesh_.self()) mesh_.send(node, out.view());
  }
}

void Lifecycle::stop_recording(const std::string& reason) {
  if (ending() || std::exchange(recording_stopped_, true)) return;
  // First, since it frees the memory that telling the others takes.
  listener_.on_recording_stopped(reason);
  ByteWriter& out = mesh_.compose(MessageType::stop_recording);
  out.text(reason);
  tell_children(out);
  if (parent_) mesh_.send(*parent_, out.view());
}

bool Lifecycle::stop_if_done() {
  if (!last_census_ || untallied_) return false;
  if (!ending()) stop();
  return true;
}

void Lifecycle::on_exit_notice(const FailureReason& reason, bool clean) {
  if (clean && stop_if_done()) return;
  if (ending() || !previous_tally_ || !parent_ || !listener_.idle()) return fail(reason);
  // The node may have left because the run is over, with that news still on its way here.
  if (!std::exchange(suspicion_, reason)) due_ = mesh_.now() + kFarewellNs;
}

bool Lifecycle::on_message(MessageType type, NodeId from, ByteReader& in) {
  if (type > MessageType::stop_recording) return false;
  if (type >= MessageType::stop) mesh_.acknowledge_now(from);
  if (type == MessageType::failure) {
    learn(FailureReason::decode(in), from);
    // A node that comes back after the timeout is refused at once.
    if (reason_.timeout_ns() > 0) halt();
  } else if (ending()) {
    return true;
  } else if (type == MessageType::ready) {
    count_ready();
  } else if (type == MessageType::start) {
    begin();
  } else if (type == MessageType::census) {
    last_census_ = in.u8() != 0;
    work_done_ = in.u8() != 0;
    take_census();
  } else if (type == MessageType::tally) {
    if (untallied_.value_or(0) == 0) throw Malformed("a tally was not asked for");
    for (WorkCount& count : tally_.work) {
      count.sent += in.varint();
      count.received += in.varint();
    }
    tally_.stranded.add({in.varint(), in.node()});
    tally_.add_unannounced(in.rest());
    --*untallied_;
  } else if (type == MessageType::stop) {
    tally_.unannounced_logs = in.rest();
    stop();
  } else {
    stop_recording(std::string(in.text()));
  }
  return true;
}

void Lifecycle::review() {
  drain_due_ = LocalTime::never();
  if (ready_to_answer()) answer_census();
  if (untold_ && mesh_.now() >= tell_due_) tell_failure();
  if (!ending() || !lingered_ || !drained()) return;
  stopped_ = (!untold_ && mesh_.settled(gone_)) || mesh_.now() >= *leave_by_;
}

void Lifecycle::on_timer(LocalTime now) {
  if (now >= halt_due_) {
    halt_due_ = LocalTime::never();
    halt();
    listener_.on_half_lingered();
  }
  if (now < due_) return;
  due_ = LocalTime::never();
  if (ending()) {
    lingered_ = true;
    mesh_.hurry();
    due_ = now + kRepeatNs;
  } else if (suspicion_) {
    fail(*suspicion_);
  } else if (const std::uint64_t received = mesh_.work(Lane::application).received;
             std::exchange(received_when_due_, received) != received &&
             census_pause_ns_ == kMostCensusPauseNs) {
    // Work still comes here, so a census would wake every node to learn that the run goes on.
    due_ = now + kMostCensusPauseNs;
  } else {
    take_census();
  }
}

}  // namespace lastin
