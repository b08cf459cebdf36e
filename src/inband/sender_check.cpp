#include "inband/sender_check.h"

#include <algorithm>
#include <utility>

#include "blame/cause.h"

namespace lastin {
namespace {

// A shorter pause can fall between two of a node's ticks.
constexpr Nanos kLongDelayNs = 200 * kMilli;
// Up to a tick and its slack go by before a node can be sure of a pause.
constexpr Nanos kUnseenPauseNs = 300 * kMilli;
constexpr std::size_t kWitnesses = 8;
constexpr std::uint64_t kLongestAgeNs = std::uint64_t{1} << 56;

Cause& cause_at(Record& record, std::size_t index) {
  return index == 0 ? record.cause.value() : record.other_causes[index - 1];
}

bool stood_still(Nanos stopped_ns, const Cause& cause) {
  return stopped_ns >= cause.excess_ns() / 2;
}

// Makes a message's cause, and its stalls on the chain, one of another kind at one of its ends.
void put_down_to(CauseKind kind, NodeId node, Cause& cause, Record& record) {
  for (Link& link : record.chains.front().links) {
    for (Stall& stall : link.stalls) {
      if (stall.kind != cause.kind || stall.node != cause.node || stall.peer != cause.peer)
        continue;
      stall.kind = kind;
      stall.node = stall.peer = node;
    }
  }
  cause.kind = kind;
  cause.node = cause.peer = node;
  cause.scope = CauseScope::node;
}

// The run or the wait of which the cause is a part, on the root's clock.
Interval time_of(const Cause& cause, const Chain& chain, const Stalls& way_up, LocalTime triggered,
                 std::span<const Nanos> folded_ages_ns) {
  // Unsigned, since a damaged message can hold any times.
  std::uint64_t from_age_ns = 0;
  std::uint64_t to_age_ns = 0;
  for (const Stall& stall : way_up.all()) from_age_ns += stall.duration_ns;
  const std::uint64_t arrival_age_ns = from_age_ns;
  const std::size_t walked = chain.links.size() - folded_ages_ns.size();
  for (std::size_t i = 0; cause.link && i <= *cause.link; ++i) {
    if (i >= walked) from_age_ns = arrival_age_ns + folded_ages_ns[i - walked];
    to_age_ns = from_age_ns + chain.links[i].duration_ns;
    from_age_ns = to_age_ns + chain.links[i].wait_ns;
  }
  if (cause.kind == CauseKind::op && cause.link) {
    from_age_ns = to_age_ns;
    to_age_ns -= chain.links[*cause.link].duration_ns;
  }
  const auto before = [&](std::uint64_t age_ns) {
    return triggered - static_cast<Nanos>(std::min(age_ns, kLongestAgeNs));
  };
  return {before(from_age_ns), before(to_age_ns)};
}

// A message that was slow, on its sender's clock.
struct SlowMessage {
  Interval time;
  NodeId to{};
  Nanos excess_ns = 0;
  Nanos duration_ns = 0;
};

// How long before its time the latest late send ended that would explain it, or -1 if none would.
Nanos late_send_lead_ns(std::span<const LateSend> sends, const SlowMessage& slow) {
  const auto found = std::find_if(sends.rbegin(), sends.rend(), [&](const LateSend& send) {
    const Nanos late_ns = send.time.latest - send.time.earliest;
    return send.to == slow.to && send.time.earliest <= slow.time.latest &&
           late_ns >= slow.excess_ns / 2 && late_ns / 2 <= slow.duration_ns;
  });
  return found == sends.rend() ? -1 : std::max<Nanos>(slow.time.earliest - found->time.latest, 0);
}

// The same, at least, for a late send that has been forgotten.
Nanos forgotten_lead_ns(std::span<const LateSend> sends, const SlowMessage& slow) {
  if (sends.size() < kKeptLateSends) return -1;
  return std::max<Nanos>(slow.time.earliest - sends.front().time.latest, 0);
}

}  // namespace

void charge_to_all(Cause& cause, Record& record) {
  if (cause.kind == CauseKind::message) put_down_to(CauseKind::relay, cause.node, cause, record);
  cause.scope = CauseScope::all;
}

// Times travel as ages, since the two nodes may have no bracket. The question's own way makes them
// seem later, by no more than the round trip that the root measures.
void answer_pause_question(const PauseDetector& pauses, Post& post, ByteReader& question) {
  const NodeId root = question.node();
  const LocalTime now = post.now();
  const SlowMessage slow{{now - question.span_ns(), now - question.span_ns()},
                         question.node(),
                         question.span_ns(),
                         question.span_ns()};
  const auto barrier = ByteReader(question).fixed<BarrierId>();
  ByteWriter& out = post.compose(MessageType::pause_answer);
  out.bytes(question.rest());
  out.zigzag(pauses.stopped_ns(slow.time.earliest, slow.time.latest));
  out.zigzag(late_send_lead_ns(post.late_sends(), slow));
  out.zigzag(forgotten_lead_ns(post.late_sends(), slow));
  out.zigzag(pauses.told_stop_ns(slow.time.earliest, slow.time.latest));
  post.route_for(barrier, root, out.view());
}

void SenderCheck::ask_node(NodeId node, Role role, const Interval& time, Record& record,
                           std::size_t index) {
  const Cause& cause = cause_at(record, index);
  ByteWriter& out = post_.compose(MessageType::pause_question);
  out.id(post_.self());
  out.zigzag(asked_at_ - time.earliest);
  out.zigzag(asked_at_ - time.latest);
  out.id(cause.peer);
  out.zigzag(std::clamp<Nanos>(cause.excess_ns(), 0, kLongestAgeNs));
  out.zigzag(std::clamp<Nanos>(cause.duration_ns, 0, kLongestAgeNs));
  out.fixed(barrier_);
  out.id(record.generation);
  out.varint(index);
  out.id(role);
  post_.route_for(barrier_, node, out.view());
  ++(is_brief(role) ? brief_unanswered_ : unanswered_);
}

void SenderCheck::ask(Record& record, const Stalls& way_up, LocalTime triggered, bool behind,
                      std::span<const Nanos> folded_ages_ns) {
  unanswered_ = brief_unanswered_ = 0;
  witnesses_.assign(record.cause ? record.other_causes.size() + 1 : 0, {});
  if (record.cause) asked_at_ = post_.now();
  for (std::size_t index = 0; index < witnesses_.size(); ++index) {
    Cause& cause = cause_at(record, index);
    const bool known = raw(std::max(cause.node, cause.peer)) < layout_.nodes();
    const bool far =
        cause.kind == CauseKind::message && known && !layout_.same_host(cause.node, cause.peer);
    if (far) cause.scope = CauseScope::link;
    const bool brief = cause.excess_ns() < kLongDelayNs;
    // The time of its coming may be that of its reading, by a thread that was briefly stopped.
    if (cause.kind == CauseKind::message && brief && !far && pauses_.watches_a_reader())
      put_down_to(CauseKind::unknown, cause.peer, cause, record);
    const bool rests = !has_time_ || (behind && asked_at_ < rests_until_);
    if (brief && (!far || rests || cause.excess_ns() < kLeastJudgedNs)) continue;
    const Interval time = time_of(cause, record.chains.front(), way_up, triggered, folded_ages_ns);
    const Nanos stopped_ns =
        brief || layout_.nodes() == 1 ? 0 : pauses_.stopped_ns(time.earliest, time.latest);
    const bool root_stood_still =
        stopped_ns > 0 &&
        stopped_ns + pauses_.period_ns() >= std::min(cause.excess_ns() / 2, kLongDelayNs);
    if (!has_time_) {
      if (cause.kind != CauseKind::op && (far || root_stood_still))
        put_down_to(CauseKind::unknown, cause.peer, cause, record);
      continue;
    }
    if (far) ask_node(cause.node, brief ? Role::brief_sender : Role::sender, time, record, index);
    if (brief && pauses_.watches_a_reader())
      ask_node(cause.peer, Role::brief_reader, time, record, index);
    witnesses_[index].stopped_ns = stopped_ns;
    const bool on_path = cause.link && record.chains.front().links[*cause.link].node == cause.node;
    const bool may_be_alone = cause.kind != CauseKind::message &&
                              cause.excess_ns() > kUnseenPauseNs && known &&
                              (on_path || (cause.kind == CauseKind::relay && root_stood_still));
    if (may_be_alone) ask_node(cause.node, Role::runner, time, record, index);
    if (!root_stood_still) continue;
    const std::vector<NodeId> nodes = layout_.world().members().nodes();
    const std::size_t count = std::min(nodes.size(), kWitnesses);
    witnesses_[index].asked = witnesses_[index].awaited = count + (may_be_alone ? 1 : 0);
    for (std::size_t i = 1; i <= count; ++i) {
      ask_node(nodes[i * nodes.size() / count - 1], Role::witness, time, record, index);
    }
  }
}

bool SenderCheck::Witnesses::runner_was_alone() const {
  return runner_stopped_ns > stopped_ns + kUnseenPauseNs;
}

void SenderCheck::conclude(Witnesses& told, Cause& cause, Record& record) const {
  const Nanos unseen_ns = told.stopped_ns > 0 ? pauses_.period_ns() : 0;
  told.job_paused_ns =
      told.stopped_ns + std::max(std::min(told.stopped_ns, kUnseenPauseNs), unseen_ns);
  // Otherwise it is divided.
  const bool is_whole = !told.runner_was_alone() || cause.excess_ns() <= told.job_paused_ns;
  if (cause.kind != CauseKind::op && is_whole && stood_still(told.stopped_ns + unseen_ns, cause))
    charge_to_all(cause, record);
}

void SenderCheck::on_answer(Record& record, ByteReader& in) {
  if (in.id<Generation>() != record.generation || !awaits_answers()) return;
  const std::size_t index = in.at_most(record.other_causes.size());
  const Role role = in.id(Role::witness);
  const Nanos stopped_ns = in.span_ns();
  const Nanos lead_ns = in.span_ns();
  const Nanos forgotten_ns = in.span_ns();
  const Nanos told_stop_ns = in.span_ns();
  const bool brief = is_brief(role);
  std::size_t& unanswered = brief ? brief_unanswered_ : unanswered_;
  if (unanswered == 0) return;
  const LocalTime now = post_.now();
  if (--unanswered == 0 && brief) rest(now);

  Cause& cause = cause_at(record, index);
  if (role == Role::runner || role == Role::witness) {
    Witnesses& told = witnesses_.at(index);
    if (role == Role::runner) {
      told.runner_stopped_ns = stopped_ns;
    } else {
      told.stopped_ns = std::min(told.stopped_ns, stopped_ns);
    }
    if (told.awaited > 0 && --told.awaited == 0) conclude(told, cause, record);
    return;
  }
  // A pause that only held the question up could pass for a brief delay's.
  const Nanos round_trip_ns = now - asked_at_;
  const bool paused = stood_still(brief ? stopped_ns - round_trip_ns : stopped_ns, cause) ||
                      (lead_ns >= 0 && lead_ns <= round_trip_ns);
  if (cause.scope != CauseScope::link) return;
  if (role == Role::brief_reader) {
    if (stood_still(told_stop_ns, cause)) put_down_to(CauseKind::relay, cause.peer, cause, record);
  } else if (paused) {
    cause.scope = CauseScope::node;
  } else if (forgotten_ns >= 0 && forgotten_ns <= round_trip_ns) {
    put_down_to(CauseKind::unknown, cause.peer, cause, record);
  }
}

void SenderCheck::do_without_witnesses(Record& record) {
  for (std::size_t index = 0; index < witnesses_.size(); ++index) {
    Witnesses& told = witnesses_[index];
    const std::size_t silent = std::exchange(told.awaited, 0);
    if (silent == 0) continue;
    Cause& cause = cause_at(record, index);
    if (4 * silent <= told.asked) {
      conclude(told, cause, record);
    } else if (stood_still(told.stopped_ns, cause)) {
      put_down_to(CauseKind::unknown, cause.peer, cause, record);
    }
  }
}

std::vector<PausedTime> SenderCheck::paused_times() const {
  std::vector<PausedTime> all;
  for (const Witnesses& told : witnesses_) {
    const Nanos beyond_ns = told.runner_stopped_ns + kUnseenPauseNs - told.job_paused_ns;
    all.push_back({told.job_paused_ns, told.runner_was_alone() ? beyond_ns : 0});
  }
  return all;
}

void SenderCheck::give_up(LocalTime now) {
  if (std::exchange(brief_unanswered_, 0) > 0) rest(now);
}

}  // namespace lastin
