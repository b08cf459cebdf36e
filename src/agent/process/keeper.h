// The process that meets a host's ranks stays as their keeper. It holds all that must outlive an
// agent: the ranks' segments and sockets, the agent's address, the collectors' lifeline and the
// redo logs. It forks the agent, sleeps until that has ended, and only then forks a successor, so a
// log never has two authors. Of a keeper, its agent and its standby, any one brings back the rest,
// and failing that the ranks do (timeline/handshake.h).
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

  // `ranks`, `view` and `redo` must outlive this.
  Keeper(const std::vector<AttachedRank>& ranks, HostView& view, RedoFile& redo, AgentMain main);

  // Ends the process once an agent has seen the run to its end, or all have died. The process must
  // have only this thread.
  [[noreturn]] void run();
  // The same, after a keeper and its agent that have both died.
  [[noreturn]] void take_over();

  // These two are for the agent's process.

  // It is lost, and the ranks go on. Once they end, the agent can finish without it.
  [[nodiscard]] bool must_be_replaced() const;
  // Ends it at once, to be started again in that epoch. A keeper that is lost is replaced first,
  // by a fork, which must inherit no lock: hence `end_threads`.
  [[noreturn]] void rejoin(Epoch epoch, const std::function<void()>& end_threads);

 private:
  enum class End : std::uint8_t { own, killed, out_of_memory };

  [[noreturn]] void be_agent();
  // Decides on the next agent, or ends the process.
  void on_end(const std::string& how, End end);
  [[noreturn]] void leave(int status) const;

  const std::vector<AttachedRank>& ranks_;
  HostView& view_;
  RedoFile& redo_;
  AgentMain main_;
  NodeId self_;
  RestartPolicy policy_;
  Fd from_agent_;
  Fd to_keeper_;
  std::optional<Standby> standby_;
  InheritedRedoLog restarts_{redo_};
  InheritedRedoLog communicators_{redo_};
  InheritedRedoLog barriers_{redo_};
  InheritedRedoLog names_{redo_};
  InheritedRedoLog marks_{redo_};
  InheritedRedoLog clock_{redo_};
  InheritedRedoLog totals_{redo_};
  InheritedRedoLog naming_order_{redo_};
  InheritedRedoLog timed_calls_{redo_};
  InheritedRedoLog ends_{redo_};
  InheritedRedoLog sealed_{redo_};
};

}  // namespace lastin::agent
