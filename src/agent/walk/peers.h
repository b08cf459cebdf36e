// What other ranks did while one was in a long op. They need no history to tell whether it was
// late.
#pragma once

#include "agent/timelines/ranks.h"
#include "blame/split.h"

namespace lastin::agent {

struct Peers {
  struct Question {
    std::uint64_t op = 0;  // These four as in OpKind.
    std::uint64_t origin = 0;
    std::uint64_t site = 0;
    std::uint64_t region = 0;
    std::optional<Nanos> typical_ns;
    Nanos late_ns = 0;  // A run of it that is this long.
    RunTime since;      // The generation.
    RunTime until;
    std::uint64_t number = 0;  // Of the run among the op's in that generation, from 1, if known.
    // Between two marks a rank may be ahead by any amount, so each counts from its own.
    std::uint64_t step = 0;
    std::uint64_t number_in_step = 0;  // As `number`.
    std::uint64_t most_voters = 0;     // Of each host, if a sample will do.
    bool by_own_runs = false;  // The typical time is the rank's own, so each goes by its own.

    static Question about(const OpKind& op, Nanos late_ns, RunTime since, RunTime until) {
      return {op.key, op.origin, op.site, op.region, std::nullopt, late_ns, since, until};
    }
    // Sets `number`.
    void count_runs(const LaneHistory& lane, const Stretch& run);
    void count_runs_in_step(Rank& rank, const LaneHistory& lane, const Stretch& run,
                            const RunClock& clock);

    void encode(ByteWriter& out) const;
    static Question decode(ByteReader& in);
  };

  std::uint64_t ranks = 0;
  Nanos waited_ns = 0;        // Inside long calls, summed over them.
  std::uint64_t stopped = 0;  // Those that were stopped for much of the time,
  Nanos stopped_ns = 0;       // and for how long, summed.
  struct Votes {
    PeerVotes whole;
    PeerVotes with_core;  // The same, less the time for which their cores were taken.

    void add(const Votes& others);
  };
  Votes at_once;
  // Of those that were late only at another time. A few such delays in a row can be chance, and
  // each has its own cost, so they count only if nearly all peers were late.
  Votes at_other_times;
  // Of ranks with no op that shares a call with it, by one that usually takes as long. They count
  // only if nobody else votes, as for a rank at an edge that has its own calls at both ends. For an
  // op with no typical time, they are what others lost before the same call.
  Votes of_other_ops;
  PeerVotes sleeps;  // In those runs, as far as they were long enough to be kept.

  void add(const Question& question, Ranks& host, const RunClock& clock, Rank& rank, RunTime from,
           RunTime to);
  void add(const Peers& others);
  [[nodiscard]] std::uint64_t voters() const {
    return at_once.whole.size() + at_other_times.whole.size();
  }
  [[nodiscard]] PeerExcess excess() const;

  // That of the median rank.
  [[nodiscard]] std::optional<Nanos> slept_ns() const {
    return sleeps.size() > 0 ? std::optional(sleeps.excess().median_ns) : std::nullopt;
  }

  // As when a batch system suspends the job.
  [[nodiscard]] bool all_stopped() const { return stopped > 0 && stopped == ranks; }

  void encode(ByteWriter& out) const;
  static Peers decode(ByteReader& in);
};

}  // namespace lastin::agent
