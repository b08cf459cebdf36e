// Tells where this host's ops lie in the program (record/call_tree.h).
#pragma once

#include "agent/timelines/ranks.h"
#include "record/call_tree.h"

namespace lastin::agent {

class CallTreeRecorder {
 public:
  // After each window of totals, which has looked at every op that has run. It gives a piece if
  // there are new ops, and ever more seldom for their use alone.
  std::optional<CallTree> advance(Ranks& ranks, const OpKinds& kinds, const RunClock& clock,
                                  bool last);
  // For the first agent. Most hosts run the same ops, so it keeps of each only what the first host
  // to tell of it says. False if nothing is left.
  bool keep_firsts(NodeId agent, CallTree& piece);

 private:
  std::unordered_set<std::uint64_t> told_;  // By OpKind::key.
  std::unordered_map<std::uint64_t, NodeId> tellers_;
  std::uint64_t ops_seen_ = 0;  // Summed over the ranks.
  Nanos seen_ns_ = 0;
  Nanos uses_due_ns_ = 0;
};

}  // namespace lastin::agent
