// An agent that has nothing to tell the first one sends nothing, and nor does one that is in an
// outage. So before the first agent takes silence for an answer, it asks. The answer takes the same
// way as what it vouches for, and so comes after that.
#pragma once

#include <map>

#include "agent/placement.h"
#include "agent/run_clock.h"
#include "agent/topics.h"

namespace lastin::agent {

class RollCall {
 public:
  // The topic is for nothing else.
  RollCall(Post& post, Placement& placement, Topic topic)
      : post_(post), placement_(placement), topic_(topic) {}

  // This agent has told all that happened up to that time.
  void on_told(RunTime until);
  void on_message(ByteReader& in);

  // On the first agent: the agents of those ranks that may not have told all up to that time. They
  // are asked.
  NodeSet ask(const NodeSet& ranks, RunTime until);
  // Up to when all agents have told all.
  [[nodiscard]] RunTime heard_from_all();
  // Those that have not answered yet.
  [[nodiscard]] const NodeSet& asked() const { return asked_; }

 private:
  enum class Kind : std::uint8_t { question, answer };

  void answer_if_due();

  Post& post_;
  Placement& placement_;
  Topic topic_;
  RunTime told_until_;
  std::optional<RunTime> question_;
  NodeSet asked_;
  std::map<NodeId, RunTime> heard_until_;
};

}  // namespace lastin::agent
