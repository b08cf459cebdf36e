#include "agent/roll_call.h"

namespace lastin::agent {

void RollCall::on_told(RunTime until) {
  heard_until_[placement_.self()] = told_until_ = std::max(told_until_, until);
  answer_if_due();
}

void RollCall::answer_if_due() {
  if (!question_ || told_until_ < *question_) return;
  question_.reset();
  ByteWriter& out = compose(post_, topic_);
  out.id(Kind::answer);
  out.id(placement_.self());
  encode(told_until_, out);
  post_.route(NodeId{0}, out.view());
}

void RollCall::on_message(ByteReader& in) {
  if (in.id(Kind::answer) == Kind::question) {
    question_ = decode_run_time(in);
    return answer_if_due();
  }
  if (placement_.self() != NodeId{0}) throw Malformed("only the first agent calls the roll");
  const NodeId agent = placement_.read_agent(in);
  heard_until_[agent] = decode_run_time(in);
  asked_ = asked_.without(NodeSet::of_range(agent, agent));
}

RunTime RollCall::heard_from_all() {
  RunTime until = told_until_;
  for (const NodeId agent : placement_.world().agents) until = std::min(until, heard_until_[agent]);
  return until;
}

NodeSet RollCall::ask(const NodeSet& ranks, RunTime until) {
  NodeSet behind;
  for (const NodeId rank : ranks.nodes()) {
    const NodeId agent = placement_.agent_of(rank);
    if (heard_until_[agent] < until) behind.add(agent);
  }
  for (const NodeId agent : behind.without(asked_).nodes()) {
    ByteWriter& out = compose(post_, topic_);
    out.id(Kind::question);
    encode(until, out);
    post_.route(agent, out.view());
  }
  asked_.add(behind);
  return behind;
}

}  // namespace lastin::agent
