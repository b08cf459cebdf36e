// What other ranks did while one was in a long op. They need no history to tell whether it was
// late.
#pragma once

#include "agent/timelines/ranks.h"
#include "blame/split.h"

namespace lastin::agent {

struct Peers {
  struct Question {
    std::uint64_t op = 0;  // Its kind's key.
    Nanos typical_ns = 0;
    Nanos late_ns = 0;  // A run of it that is this long, and overlaps or led to a wait that does.
  };

  std::uint64_t ranks = 0;
  Nanos waited_ns = 0;        // Inside long calls, summed over them.
  std::uint64_t with_op = 0;  // Those that have ever run the op.
  std::uint64_t stopped = 0;  // Those that were stopped for much of the time,
  Nanos stopped_ns = 0;       // and for how long, summed.
  // Of each that had a late run. Most answers are about something else, and have none.
  struct Late {
    LogHistogram excess;
    LogHistogram with_core;  // That less the time for which its core was taken.
  };
  std::optional<Late> late;

  void add(const Question& question, Ranks& host, const RunClock& clock, Rank& rank, RunTime from,
           RunTime to);
  void add(const Peers& others);
  // Of those that have the op.
  [[nodiscard]] PeerExcess excess() const;

  // As when a batch system suspends the job.
  [[nodiscard]] bool all_stopped() const { return stopped > 0 && stopped == ranks; }

  void encode(ByteWriter& out) const;
  static Peers decode(ByteReader& in);
};

}  // namespace lastin::agent
