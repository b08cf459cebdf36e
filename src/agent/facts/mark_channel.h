// Carries the hosts' reports of marked steps to the first agent.
//
// A host whose ranks mark nothing sends nothing, and nor does one that is in an outage. So before
// the first agent takes silence for an answer, it asks.
#pragma once

#include "agent/facts/mark_report.h"
#include "arrival/post.h"

namespace lastin::agent {

class MarkChannel {
 public:
  MarkChannel(Post& post, const Placement& placement, OpKinds& kinds,
              std::function<void(MarkReports)> deliver)
      : post_(post), placement_(placement), kinds_(kinds), deliver_(std::move(deliver)) {}

  // Call it in each turn.
  void send(HostMarks marks);
  void on_message(ByteReader& in);

  // On the first agent: the agents of those ranks that may not have reported up to that time. They
  // are asked.
  NodeSet ask(const NodeSet& ranks, RunTime until);
  // Those that have not answered yet.
  [[nodiscard]] const NodeSet& asked() const { return asked_; }

 private:
  enum class Kind : std::uint8_t { reports, question, answer };

  ByteWriter& compose(Kind kind);
  void answer_if_due();

  Post& post_;
  const Placement& placement_;
  OpKinds& kinds_;
  std::function<void(MarkReports)> deliver_;
  RunTime sent_until_;
  std::optional<RunTime> question_;
  NodeSet asked_;
  std::map<NodeId, RunTime> heard_until_;
};

}  // namespace lastin::agent
