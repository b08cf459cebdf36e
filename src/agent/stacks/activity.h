// What a late op was doing: a cause's state, from the time that its thread lost, and its stack,
// from the samples that were taken while it was overdue.
#pragma once

#include "agent/timelines/ranks.h"
#include "record/record.h"

namespace lastin::agent {

// Less is never overdue, and may be made of losses too short to be noted.
inline constexpr Nanos kLeastDescribedNs = 2 * kMilli;

// What other ranks did in the same op.
struct Beside {
  Ranks* host = nullptr;
  std::optional<Nanos> slept_ns;  // The median one.
  bool were_late = false;         // Then that is part of the typical time of the rank's own cause.
};

// `cause` is some of the excess of `work`, and is described by what sets that apart from a run of
// its typical time. If it has no state yet, it is the op's own. And if the thread spent that
// waiting for another of its rank, the cause becomes that one's region or function.
void describe_work(Cause& cause, Rank& rank, std::uint16_t lane_index, const Stretch& work,
                   HostView& host, const RunClock& clock, const Beside& beside = {});

// If the rank needs a good part of its own `cause` in every run: what it did in the rest, which is
// all that a step is charged. Otherwise nothing.
std::optional<Activity> activity_beyond_own_usual(const Cause& cause, Ranks& host,
                                                  std::uint16_t lane_index, const Stretch& work,
                                                  const RunClock& clock);

// Of the whole of `work`.
std::shared_ptr<const Activity> activity_in(Rank& rank, std::uint16_t lane_index,
                                            const Stretch& work, HostView& host,
                                            const RunClock& clock);

struct TeamCall {
  std::uint16_t lane = 0;
  const Stretch* call = nullptr;
  LostTime lost_since;        // By whichever of the two threads then waited longer for a core.
  bool in_team = true;        // Otherwise the thread may have waited for a third, that was as late.
  bool explains_all = false;  // With that loss. Otherwise the rest of the work was late too.
};
// If `work` was long because its thread waited for another of its rank, which was itself in a call
// of MPI, that call.
std::optional<TeamCall> awaited_team_call(Rank& rank, std::uint16_t lane_index, const Stretch& work,
                                          HostView& host, const RunClock& clock);

// `cause` is time inside the call that ends `op`, in which its thread lost so much.
void describe_call(Cause& cause, const OpKind& op, const LostTime& lost);

}  // namespace lastin::agent
