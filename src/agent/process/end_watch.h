// Tells in which order a host's ranks went, and how late the agent may have seen it. Ranks that
// follow a dead one do so within a millisecond or two, which is less than an agent can wait for a
// core.
#pragma once

#include "agent/process/join.h"

namespace lastin::agent {

class EndWatch {
 public:
  // The ranks must outlive this, which belongs to the thread that makes it.
  explicit EndWatch(const std::vector<AttachedRank>& ranks);

  // Call after each wait for events. If a timer was due, the thread may have been held unawares,
  // as by SIGSTOP.
  void on_wake(bool timer_due);
  // What ended that wait happened no earlier than this, on the agent's clock.
  [[nodiscard]] LocalTime unseen_since() const { return unseen_since_; }
  // Those whose sockets have closed since the last call, in that order.
  std::vector<NodeId> take_gone();

 private:
  Fd hangups_;
  Fd scheduler_figures_;
  LocalTime woke_at_;
  std::optional<Nanos> awake_ns_;  // Until then.
  LocalTime unseen_since_;
};

}  // namespace lastin::agent
