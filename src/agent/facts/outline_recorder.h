// Keeps this host's JobOutline, from the long stretches of the threads that called MPI_Init.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/job_outline.h"

namespace lastin::agent {

class OutlineRecorder {
 public:
  // After each refresh. It gives one for the `last` call, and ever more seldom before that, for a
  // job that is still running or is killed.
  std::optional<JobOutline> advance(Ranks& ranks, const RunClock& clock, bool last);

 private:
  void add_new_work(Rank& rank, RunTime now);
  void add_final_work(Rank& rank, const RunClock& clock);

  std::vector<JobOutline::Work> runs_;
  std::map<NodeId, RunTime> seen_;
  Nanos due_ns_ = 4 * kSecond;
};

}  // namespace lastin::agent
