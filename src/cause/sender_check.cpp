#include "cause/sender_check.h"

#include <algorithm>

namespace lastin {
namespace {

// A shorter pause can fall between two of the sender's ticks. Records wait for their answers one
// after the other, so questions must be rare too.
constexpr Nanos kAskedDelayNs = 200 * kMilli;
constexpr std::size_t kWitnesses = 8;
constexpr std::uint64_t kLongestAgeNs = std::uint64_t{1} << 56;

Cause& cause_at(Record& record, std::size_t index) {
  return index == 0 ? record.cause.value() : record.other_causes[index - 1];
}

bool stood_still(Nanos stopped_ns, const Cause& cause) {
  return stopped_ns >= cause.excess_ns() / 2;
}

// The run or the wait of which the cause is a part, on the root's clock.
Interval time_of(const Cause& cause, const Chain& chain, const Stalls& way_up,
                 LocalTime triggered) {
  // Unsigned, since a damaged message can hold any times.
  std::uint64_t from_age_ns = 0;
  std::uint64_t to_age_ns = 0;
  for (const Stall& stall : way_up.all()) from_age_ns += stall.duration_ns;
  for (std::size_t i = 0; cause.link && i <= *cause.link; ++i) {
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

}  // namespace

// Times travel as ages, since the two nodes may have no bracket. The question's own way shifts them
// a little, which can only hide a pause.
void answer_pause_question(const PauseDetector& pauses, Post& post, ByteReader& question) {
  const NodeId root = question.node();
  const LocalTime now = post.now();
  const LocalTime from = now - question.span_ns();
  const LocalTime to = now - question.span_ns();
  ByteWriter& out = post.compose(MessageType::pause_answer);
  out.bytes(question.rest());
  out.zigzag(pauses.stopped_ns(from, to));
  post.route(root, out.view());
}

void SenderCheck::ask_node(NodeId node, const Interval& time, Generation generation,
                           std::size_t index, bool witness) {
  const LocalTime now = post_.now();
  ByteWriter& out = post_.compose(MessageType::pause_question);
  out.id(post_.self());
  out.zigzag(now - time.earliest);
  out.zigzag(now - time.latest);
  out.fixed(barrier_);
  out.id(generation);
  out.varint(index);
  out.u8(witness ? 1 : 0);
  post_.route(node, out.view());
  ++unanswered_;
}

void SenderCheck::ask(Record& record, const Stalls& way_up, LocalTime triggered) {
  unanswered_ = 0;
  unsure_.assign(record.cause ? record.other_causes.size() + 1 : 0, 0);
  for (std::size_t index = 0; index < unsure_.size(); ++index) {
    Cause& cause = cause_at(record, index);
    const bool known = raw(std::max(cause.node, cause.peer)) < layout_.nodes();
    const bool far =
        cause.kind == CauseKind::message && known && !layout_.same_host(cause.node, cause.peer);
    if (far) cause.scope = CauseScope::link;
    if (cause.excess_ns() < kAskedDelayNs) continue;
    const Interval time = time_of(cause, record.chains.front(), way_up, triggered);
    if (far) ask_node(cause.node, time, record.generation, index, false);
    if (layout_.nodes() == 1 || !stood_still(pauses_.stopped_ns(time.earliest, time.latest), cause))
      continue;
    const std::vector<NodeId> nodes = layout_.world().members().nodes();
    unsure_[index] = std::min(nodes.size(), kWitnesses);
    for (std::size_t i = 1; i <= unsure_[index]; ++i) {
      ask_node(nodes[i * nodes.size() / unsure_[index] - 1], time, record.generation, index, true);
    }
  }
}

void SenderCheck::on_answer(Record& record, ByteReader& in) {
  if (in.id<Generation>() != record.generation || unanswered_ == 0) return;
  const std::size_t index = in.at_most(record.other_causes.size());
  const bool witness = in.u8() != 0;
  Cause& cause = cause_at(record, index);
  --unanswered_;
  if (!stood_still(in.span_ns(), cause)) return;
  if (witness && --unsure_.at(index) == 0) cause.scope = CauseScope::all;
  if (!witness && cause.scope == CauseScope::link) cause.scope = CauseScope::node;
}

}  // namespace lastin
