// What each rank needed for the ops that a generation's path seldom has. A walk passes over short
// waits, so the rank that they were for may hardly be on the path, and only its own host can tell.
#pragma once

#include <map>
#include <set>

#include "agent/timelines/ranks.h"
#include "blame/split.h"
#include "record/record.h"

namespace lastin::agent {

// Less work is not looked into, and a run this long is known by itself.
inline constexpr Nanos kLeastSeldomNs = kMilli;

// Ops go by the hashes of their labels.
struct SeldomQuestion {
  struct Op {
    std::uint64_t runs = 0;  // On the path,
    Nanos path_ns = 0;       // and what those took.
  };

  std::map<std::uint64_t, Op> ops;
  std::map<std::pair<NodeId, std::uint64_t>, Nanos> charged_ns;  // What is a rank's cause already.
  NodeSet members;                                               // Of the barrier.
  NodeSet on_path;
  NodeSet outsider;  // Of those that are no members, the one with most of the path, if any.
  std::uint64_t main_op = 0;      // That took the path's busiest rank most.
  std::uint64_t generations = 0;  // So far, that have ended at the same call.

  void encode(ByteWriter& out) const;
  static SeldomQuestion decode(ByteReader& in);
};

struct SeldomAnswer {
  // One rank's, for as many runs as the path has.
  struct Work {
    NodeId rank{};
    Nanos sum_ns = 0;
    std::uint64_t op = 0;              // That took most,
    Nanos op_ns = 0;                   // in all
    Nanos run_ns = 0;                  // and in its mean run.
    std::optional<ThreadState> state;  // Only of the busiest.

    void add(std::uint64_t of, Nanos time_ns, std::uint64_t runs);
  };

  Work busiest;
  LogHistogram sums;          // Of each rank that has run any of the ops,
  LogHistogram members_sums;  // of those of them that are members or have run the main op,
  LogHistogram others_sums;   // and that are no members.
  // Fellows are no members, but in the outsider's component or have run the main op. They go by the
  // code that they run, which tells components apart though all of them meet.
  struct Code {
    NodeSet ranks;
    LogHistogram sums;
    bool ran_main_op = false;

    void add(const Code& others);
  };
  std::map<std::uint64_t, Code> fellows_by_code;
  std::uint64_t idle_members = 0;
  std::uint64_t idle_others = 0;
  std::uint64_t idle_apart = 0;  // Of those, in a component that the path does not pass through.
  // Those that a rank of another model runs all the time. They are only seldom waited for.
  std::set<std::uint64_t> regular;

  // For some of this host's ranks, and the generation between those times.
  static SeldomAnswer of(const SeldomQuestion& question, std::span<const NodeId> ranks, Ranks& host,
                         const RunClock& clock, RunTime from, RunTime to);
  void add(const SeldomAnswer& others);
  // Of the ranks that the busiest is held against.
  [[nodiscard]] PeerExcess peers(bool of_a_member) const;
  // Those, or if they have more in common with it, only the rank's own barrier or component and
  // whoever has run the main op. A model that runs other code cannot show that the rank was slow.
  [[nodiscard]] PeerExcess peers_of(NodeId rank, const NodeSet& members) const;

  void encode(ByteWriter& out) const;
  static SeldomAnswer decode(ByteReader& in, const Placement& placement);
};

// Calls take(index, kind) for each op that the rank has run.
void each_op_of(Rank& rank, auto take) {
  for (timeline::OpIndex index = rank.ops(); index > 0; --index) {
    if (rank.known_kind(index) != nullptr ||
        rank.reader().segment().ops[index].runs.load(std::memory_order_acquire) > 0) {
      take(index, *rank.op(index).kind);
    }
  }
}

// The lower one, so that a stall in one of two runs does not count.
std::uint64_t recent_median_ticks(const timeline::OpTotals& totals, std::uint64_t runs);

}  // namespace lastin::agent
