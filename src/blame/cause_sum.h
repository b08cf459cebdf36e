// Sums delays by culprit: a node and op, an op on all nodes, a link, and so on. Every probe's paths
// and a step's generations are summed by this one rule.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "record/record.h"
#include "record/same_op.h"

namespace lastin {

struct CauseSum {
  Cause cause;  // Its times are sums, and the rest is of its worst run.
  Nanos worst_ns = cause.excess_ns();
  // For a walk that sums as it goes:
  Link link{};          // that run, if the chain does not list it,
  Nanos taken_ns = 0;   // and what all runs took out of the path's shares.
  bool recurs = false;  // That run's predecessors were late too.
};

// Whether a cause's state, stack and file may be those of such a part of its excess.
constexpr bool may_outweigh_rest(Nanos part_ns, Nanos excess_ns) { return 3 * part_ns > excess_ns; }

// A node's pauses are one cause whichever ops they held up. So are a link's slow messages, and all
// of lastin's own time.
bool same_culprit(const Cause& a, const Cause& b);

inline constexpr std::size_t kMostCulprits = 64;

// Past `most`, the one with least excess is evicted and returned, which may be `runs` itself.
std::optional<CauseSum> add_cause(std::vector<CauseSum>& sums, CauseSum runs,
                                  std::size_t most = kMostCulprits);
// For `seldom`, which is in `sums`, and charges runs for their typical time because the usual path
// lacks them. If they are a cause of `record` for being late too, that time then counts once.
void count_seldom_runs_once(std::vector<CauseSum>& sums, const Cause& seldom, const Record& record);
// Puts the worst first, and returns how many a generation's record lists.
std::size_t rank_causes(std::vector<CauseSum>& sums);
// For a cause that has lost `usual_ns` of its excess, which its node has in every step. If its
// state, stack and file may be of that part, it takes those of its link in `record`, which are of
// the rest.
void describe_rest(Cause& cause, Nanos usual_ns, const Record* record);
// They are in order.
void set_causes(Record& record, std::span<const CauseSum> listed);

}  // namespace lastin
