// What other ranks did while one was in a long op. They need no history to tell whether it was
// late.
#pragma once

#include "agent/timelines/ranks.h"

namespace lastin::agent {

struct Peers {
  struct Question {
    std::uint64_t op = 0;  // Its kind's key.
    Nanos alike_ns = 0;  // A run of it that is this long, and overlaps or led to a wait that does.
    Nanos late_ns = 0;   // The same for a lesser delay. It is at most the other.
  };

  std::uint64_t ranks = 0;
  Nanos waited_ns = 0;        // Inside long calls, summed over them.
  std::uint64_t with_op = 0;  // Those that have ever run the op,
  std::uint64_t alike = 0;    // those that did alike,
  Nanos alike_ns = 0;         // and those runs' lengths, summed.
  std::uint64_t stopped = 0;  // Those that were stopped for much of the time,
  Nanos stopped_ns = 0;       // and for how long, summed.
  std::uint64_t late = 0;     // Those that had at least the lesser delay,
  Nanos shortest_ns = 0;      // and the least and the most that their runs took.
  Nanos longest_ns = 0;

  void add(const Question& question, Ranks& host, const RunClock& clock, Rank& rank, RunTime from,
           RunTime to);
  void add(const Peers& others);
  // Three quarters of those that have the op did.
  [[nodiscard]] bool did_alike() const { return alike > 0 && 4 * (alike + 1) >= 3 * (with_op + 1); }
  [[nodiscard]] bool were_late() const { return late > 0 && 4 * (late + 1) >= 3 * (with_op + 1); }
  [[nodiscard]] Nanos mean_alike_ns() const { return alike_ns / static_cast<Nanos>(alike); }

  // As when a batch system suspends the job.
  [[nodiscard]] bool all_stopped() const { return stopped > 0 && stopped == ranks; }

  void encode(ByteWriter& out) const;
  static Peers decode(ByteReader& in);
};

}  // namespace lastin::agent
