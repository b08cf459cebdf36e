// What a thread's neighbouring runs of an op say of a late one.
#pragma once

#include "agent/timelines/lane_history.h"
#include "blame/log_histogram.h"

namespace lastin::agent {

// A halo routine that loops over its sides with one call makes a single op of the gaps between the
// sides and of the work between two exchanges. The op's baseline is then the gap's, but the work
// recurs in every generation. Returns how much of `excess_ns` such runs always have, or else zero.
// In a generation that is slow by `slow_ns`, a run that comes out of turn is no such one.
Nanos regular_part_ns(const LaneHistory& lane, const Stretch& run, const Baseline& usual,
                      Nanos excess_ns, std::pair<RunTime, RunTime> generation, Nanos slow_ns);

// Whether the last few runs before that one were all unusual.
bool follows_late_runs(const LaneHistory& lane, const Stretch& run, const Baseline& usual);

}  // namespace lastin::agent
