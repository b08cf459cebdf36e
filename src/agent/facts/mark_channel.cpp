#include "agent/facts/mark_channel.h"

#include "agent/topics.h"

namespace lastin::agent {

ByteWriter& MarkChannel::compose(Kind kind) {
  ByteWriter& out = agent::compose(post_, Topic::marks);
  out.id(kind);
  return out;
}

void MarkChannel::send(HostMarks marks) {
  sent_until_ = std::max(sent_until_, marks.until);
  if (placement_.self() == NodeId{0}) {
    heard_until_[NodeId{0}] = sent_until_;
    deliver_(std::move(marks.reports));
  } else if (!marks.reports.empty()) {
    ByteWriter& out = compose(Kind::reports);
    encode_reports(marks.reports, out);
    post_.route(NodeId{0}, out.view());
  }
  answer_if_due();
}

void MarkChannel::answer_if_due() {
  if (!question_ || sent_until_ < *question_) return;
  question_.reset();
  ByteWriter& out = compose(Kind::answer);
  out.id(placement_.self());
  encode(sent_until_, out);
  post_.route(NodeId{0}, out.view());
}

void MarkChannel::on_message(ByteReader& in) {
  const Kind kind = in.id(Kind::answer);
  if (kind == Kind::question) {
    question_ = decode_run_time(in);
    return answer_if_due();
  }
  if (placement_.self() != NodeId{0}) throw Malformed("marks are for the first agent");
  if (kind == Kind::reports) return deliver_(decode_reports(in, placement_, kinds_));
  const NodeId agent = placement_.read_agent(in);
  heard_until_[agent] = decode_run_time(in);
  asked_ = asked_.without(NodeSet::of_range(agent, agent));
}

NodeSet MarkChannel::ask(const NodeSet& ranks, RunTime until) {
  NodeSet behind;
  for (const NodeId rank : ranks.nodes()) {
    const NodeId agent = placement_.agent_of(rank);
    if (heard_until_[agent] < until) behind.add(agent);
  }
  for (const NodeId agent : behind.without(asked_).nodes()) {
    ByteWriter& out = compose(Kind::question);
    encode(until, out);
    post_.route(agent, out.view());
  }
  asked_.add(behind);
  return behind;
}

}  // namespace lastin::agent
