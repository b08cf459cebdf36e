// The delays of this host's ranks: runs that were far longer than their op's usual one, and time
// that a thread was kept from its core.
//
// Where a generation's length varies widely, a delay does not show in it. So each row takes the
// longest delay that ended in its generation up to the root, which decides what to walk by that
// too. Waits that were far longer than their call's usual one go with it: they tell who had no part
// in a delay, even where an exchange has brought all ranks level again.
#pragma once

#include <deque>
#include <span>

#include "agent/reduce/raised_means.h"
#include "agent/reduce/rows.h"
#include "agent/timelines/ranks.h"

namespace lastin::agent {

class HostDelays {
 public:
  // After each refresh of the ranks.
  void update(Ranks& ranks, const RunClock& clock);
  // Raises Row::delay_us in consecutive rows, the first of which began at `since` if that is known.
  void mark(std::span<Row> rows, std::optional<RunTime> since) const;
  // Adds the unusual waits of those members to Row::waits_ns, for the same rows.
  void add_waits(std::span<Row> rows, std::optional<RunTime> since, const NodeSet& members) const;

 private:
  struct Seen {
    RunTime until;  // The stretches that ended by then have been looked at.
    RaisedMeans raised_means;
  };
  struct Found {
    RunTime ended;
    std::uint32_t length_us = 0;
  };
  struct LongWait {
    RunTime began;
    RunTime ended;
    NodeId rank{};
    Nanos excess_ns = 0;
  };

  void look_at(Rank& rank, const LaneHistory& lane, Seen& of_lane, const RunClock& clock);
  void note_gap(RunTime from, RunTime to);

  std::deque<Found> found_;  // These three ascend.
  std::deque<LongWait> waits_;
  std::deque<std::pair<RunTime, RunTime>> gaps_;  // Times of which some delays are not known.
  RunTime updated_;
  RunTime forgotten_until_ = kNobody;
  std::vector<std::vector<Seen>> seen_;  // By rank and lane.
};

}  // namespace lastin::agent
