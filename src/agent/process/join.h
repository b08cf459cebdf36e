// The agent's side of timeline/handshake.h: it meets its host's ranks, and through them the other
// agents.
#pragma once

#include <optional>

#include "agent/agent.h"
#include "clock/ticks.h"
#include "job/job_collectors.h"
#include "os/fd.h"
#include "timeline/handshake.h"

namespace lastin::agent {

struct AttachedRank {
  timeline::Hello hello;
  Fd socket;
  timeline::Segment* segment = nullptr;  // Mapped until the process ends.
};

struct Joined {
  Membership membership;
  std::vector<AttachedRank> ranks;  // Ascending.
  std::vector<NodeId> agent_of;
  std::optional<JobCollectors> collectors;  // Started. Nobody passes their messages on yet.
  Fd job;                                   // Keeps a launcher's collectors running,
  Fd lifeline;                              // and this those that this host runs for the job.
};

// Empty if the job is not to be recorded, of which its user has then been told.
std::optional<Joined> join_job(Fd listener, const TickClock& ticks);

}  // namespace lastin::agent
