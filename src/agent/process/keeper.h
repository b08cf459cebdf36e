// The process that meets a host's ranks stays as their keeper. It holds all that must outlive an
// agent: the ranks' segments and sockets, the agent's address, the collectors' lifeline and the
// redo logs. It forks the agent, sleeps until that has ended, and only then forks a successor, so a
// log never has two authors.
#pragma once

#include <functional>

#include "agent/process/join.h"
#include "agent/recovery.h"

namespace lastin::agent {

// Not the agents' name, so that it is spared when they are killed by name.
inline constexpr const char* kKeeperProcessName = "lastin-keeper";

// Ends an agent's process at once, to be started again in that epoch.
using Rejoin = std::function<void(Epoch)>;
// Runs in a child, and returns at the run's end. The log is for its writer.
using AgentMain = std::function<void(const Inheritance&, RedoLog& sealed, const Rejoin&)>;

// True once an agent has seen the run to its end, both in that agent's process and in the keeper's.
// False if they kept dying. The process must have only this thread.
bool keep_agents(const std::vector<AttachedRank>& ranks, HostView& view, const AgentMain& main);

}  // namespace lastin::agent
