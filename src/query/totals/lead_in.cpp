#include "query/totals/lead_in.h"

#include <algorithm>
#include <unordered_set>

#include "store/log/summary.h"

namespace lastin::query {
namespace {

// So that a long run costs no more than a short one.
constexpr Nanos kLongestLeadInNs = 600 * kSecond;

// A rank always works or waits, so the sum of both tells when its loop began.
struct BeforeLoop {
  Nanos all_ns = 0;
  Nanos wait_ns = 0;   // In the period's windows.
  Nanos loop_ns = 0;   // In the window in which it began,
  Nanos until_ns = 0;  // which ended then.
};

}  // namespace

// An op is named by the calls at both its ends, so the one that leads into a loop is no part of it.
std::vector<Nanos> lead_ins_ns(const Source& source, const RunTotals& totals, Period period) {
  const std::size_t ranks = std::min(source.run->nodes, kMaxNodes);
  const Nanos early_ns = std::min(period.length_ns() / 2, kLongestLeadInNs);
  const Period later{period.from_ns + early_ns, period.from_ns + 2 * early_ns};
  std::unordered_set<std::uint64_t> of_loop;
  totals.each_of_nodes({later}, [&](const TotalsWindow& window) {
    if (window.from_ns <= period.from_ns) return;
    for (const Label& op : window.ops) of_loop.insert(op.hash());
  });
  std::vector<BeforeLoop> before(ranks);
  totals.each_of_nodes({{0, later.from_ns}}, [&](const TotalsWindow& window) {
    const bool in_period = window.to_ns > period.from_ns;
    std::vector<BeforeLoop*> ending;
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) >= ranks || before[raw(row.node)].until_ns > 0) continue;
      BeforeLoop& rank = before[raw(row.node)];
      const Nanos time_ns = add_times(row.work_ns, row.wait_ns);
      if (in_period && row.runs > 0 && of_loop.contains(window.ops[row.op].hash())) {
        ending.push_back(&rank);
        rank.loop_ns = add_times(rank.loop_ns, time_ns);
        continue;
      }
      rank.all_ns = add_times(rank.all_ns, time_ns);
      if (in_period) rank.wait_ns = add_times(rank.wait_ns, row.wait_ns);
    }
    for (BeforeLoop* rank : ending) rank->until_ns = window.to_ns;
  });
  // The sums lack the time in MPI_Init. So the period began by them no sooner than the members'
  // loops did, nor than its own start less all that they lack.
  Nanos from_ns = 0;
  for (const NodeId member : source.log.info.members.nodes()) {
    if (raw(member) >= ranks) continue;
    const BeforeLoop& rank = before[raw(member)];
    const Nanos lacking_ns =
        std::max<Nanos>(rank.until_ns - add_times(rank.all_ns, rank.loop_ns), 0);
    from_ns =
        std::max({from_ns, std::min(rank.all_ns, period.from_ns), period.from_ns - lacking_ns});
  }
  std::vector<Nanos> leads_ns(ranks);
  std::ranges::transform(before, leads_ns.begin(), [&](const BeforeLoop& rank) {
    return rank.until_ns > 0 ? std::clamp<Nanos>(rank.all_ns - from_ns, 0, rank.wait_ns) : 0;
  });
  return leads_ns;
}

}  // namespace lastin::query
