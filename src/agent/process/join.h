// The agent's side of timeline/handshake.h: it meets its host's ranks, and through them the other
// agents.
#pragma once

#include <optional>

#include "agent/agent.h"
#include "agent/process/machine.h"
#include "job/job_collectors.h"
#include "os/fd.h"
#include "store/log/job_folder.h"
#include "timeline/handshake.h"

namespace lastin::agent {

struct AttachedRank {
  timeline::Hello hello;
  Fd socket;
  timeline::Segment* segment = nullptr;  // Mapped until the process ends.
  std::uint32_t lanes = timeline::Segment::kLanes;
  std::vector<Fd> handed_back;  // By the lowest, if it returns.
};

// Or it has told its agent that it records no more.
bool has_ended(const AttachedRank& rank);

struct Joined {
  Membership membership;
  std::vector<AttachedRank> ranks;  // Ascending.
  std::vector<NodeId> agent_of;
  std::optional<JobCollectors> collectors;  // Started. Nobody passes their messages on yet.
  Fd job;                                   // Keeps a launcher's collectors running,
  Fd lifeline;                              // and this those that this host runs for the job.
  JobPresence presence;                     // Tells readers that one still holds that.
  HostView::Reading origin;                 // Before any rank wrote.

  // All helpers of this host were killed, and its ranks have started this keeper.
  [[nodiscard]] bool has_returned() const { return ranks.front().hello.returning != 0; }
};

// Empty if the job is not to be recorded, of which its user has then been told.
// If the ranks return, `redo` becomes the file that they have kept. `handover` is one of its logs.
std::optional<Joined> join_job(Fd listener, Machine& machine, RedoFile& redo, RedoLog& handover);

// Gives the lowest rank what a later keeper needs, before any agent has started. That holds the
// `lifeline` too, if there is one, and so hands it back.
void hand_over(const Joined& joined, const RedoFile& redo, const Fd& lifeline);
void tell_ranks(const std::vector<AttachedRank>& ranks, char word);

}  // namespace lastin::agent
