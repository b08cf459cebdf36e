// The process that meets a host's ranks stays as their keeper. It holds all that must outlive an
// agent: the ranks' segments and sockets, the agent's address, the collectors' lifeline and the
// redo logs. It forks the agent, sleeps until that has ended, and only then forks a successor, so a
// log never has two authors. Of a keeper, its agent and its standby, any one brings back the rest.
#pragma once

#include <functional>

#include "agent/process/join.h"
#include "agent/process/standby.h"
#include "agent/recovery.h"
#include "os/inherited_redo_log.h"

namespace lastin::agent {

// Not the agents' name, so that it is spared when they are killed by name.
inline constexpr const char* kKeeperProcessName = "lastin-keeper";

class Keeper {
 public:
  // Runs in a child, and returns at the run's end. The log is for its writer.
  using AgentMain = std::function<void(Keeper&, const Inheritance&, RedoLog& sealed)>;

  // `ranks` and `view` must outlive this.
  Keeper(const std::vector<AttachedRank>& ranks, HostView& view, AgentMain main);

  // Ends the process once an agent has seen the run to its end, or all have died. The process must
  // have only this thread.
  [[noreturn]] void run();

  // These two are for the agent's process.

  // It is lost, and the ranks go on. Once they end, the agent can finish without it.
  [[nodiscard]] bool must_be_replaced() const;
  // Ends it at once, to be started again in that epoch. A keeper that is lost is replaced first,
  // by a fork, which must inherit no lock: hence `end_threads`.
  [[noreturn]] void rejoin(Epoch epoch, const std::function<void()>& end_threads);

 private:
  [[noreturn]] void be_agent();
  [[noreturn]] void take_over();
  // Decides on the next agent, or ends the process.
  void on_end(const std::string& how, bool killed);
  [[noreturn]] void leave(int status) const;

  const std::vector<AttachedRank>& ranks_;
  HostView& view_;
  AgentMain main_;
  NodeId self_;
  RestartPolicy policy_;
  Fd from_agent_;
  Fd to_keeper_;
  std::optional<Standby> standby_;
  InheritedRedoLog restarts_;
  InheritedRedoLog communicators_;
  InheritedRedoLog barriers_;
  InheritedRedoLog names_;
  InheritedRedoLog marks_;
  InheritedRedoLog clock_;
  InheritedRedoLog totals_;
  InheritedRedoLog naming_order_;
  InheritedRedoLog timed_calls_;
  InheritedRedoLog ends_;
  InheritedRedoLog sealed_;
};

}  // namespace lastin::agent
