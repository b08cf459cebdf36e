// The runs of an op that a late one is held against: those that took what it should have taken.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

struct OpRun {
  Rank* rank = nullptr;
  std::uint16_t lane = 0;
  const Stretch* work = nullptr;

  [[nodiscard]] const LaneHistory& history() const { return rank->lanes()[lane]; }
  [[nodiscard]] LostTime lost() const { return history().lost(work->from, work->to); }
  // For a core.
  [[nodiscard]] Nanos waited_ns() const {
    const LostTime time = lost();
    return time.runnable_ns + time.ours_ns;
  }
  [[nodiscard]] Nanos length_ns() const { return work->to - work->from; }
  [[nodiscard]] Nanos own_ns() const { return length_ns() - waited_ns(); }
};

// A length that is wanted of a run, without its waits for a core.
struct Likeness {
  Nanos length_ns = 0;
  Nanos within_ns = 0;
};

// The thread's own that began before `until`, the latest first.
std::vector<OpRun> own_runs_like(const OpRun& run, RunTime until, Likeness like,
                                 std::size_t most = SIZE_MAX);
// Those of the host's other ranks, at the same time.
std::vector<OpRun> peers_runs_like(const OpRun& run, Ranks& ranks, Likeness like);
// The median of the thread's own earlier runs. Nothing if they are too few, or too short to be
// kept.
std::optional<Nanos> own_usual_ns(const OpRun& run);

}  // namespace lastin::agent
