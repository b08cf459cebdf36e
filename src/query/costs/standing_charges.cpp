#include "query/costs/standing_charges.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "query/read/grid.h"
#include "query/totals/path_rows.h"

namespace lastin::query {
namespace {

constexpr std::size_t kAlwaysJudged = 8;
// Of the time of the longest barrier so far.
constexpr double kLeastNewShare = 1e-3;

struct Judged {
  std::vector<CriticalPath> paths;
  std::vector<const BarrierSums*> barriers;
};

// A run can have thousands of barriers. Past the widest few, one is left out if each op and node
// that matters on its path did so on a wider one's.
Judged choose_paths(std::span<const BarrierSums> barriers, const RunTotals& totals) {
  using Runner = std::pair<NodeId, std::uint64_t>;
  Judged judged;
  std::set<Runner> known;
  Nanos longest_ns = 0;
  for (const BarrierSums& barrier : barriers) {
    const bool always = judged.paths.size() < kAlwaysJudged;
    longest_ns = std::max(longest_ns, barrier.steps.total_ns);
    const double least_ns = kLeastNewShare * static_cast<double>(longest_ns);
    if (!always && static_cast<double>(barrier.steps.total_ns) < least_ns) continue;
    CriticalPath path(*barrier.source, totals, barrier.span);
    std::map<Runner, double> times_ns;
    if (barriers.size() > kAlwaysJudged) {
      path.each_window([&](const TotalsWindow& window) {
        for (const PathTotals& row : window.path->rows) {
          if (window.path->kinds[row.op] == PathKind::op)
            times_ns[{row.node, window.ops[row.op].hash()}] += static_cast<double>(row.path_ns);
        }
      });
    }
    const std::size_t known_before = known.size();
    for (const auto& [runner, time_ns] : times_ns) {
      if (time_ns >= least_ns) known.insert(runner);
    }
    if (!always && known.size() == known_before) continue;
    judged.paths.push_back(std::move(path));
    judged.barriers.push_back(&barrier);
  }
  return judged;
}

void scale(std::vector<StandingExcess>& excesses, double share) {
  for (StandingExcess& one : excesses) {
    one.excess_ns *= share;
    one.runs *= share;
    one.caused_ns *= share;
  }
}

// The totals go on through an outage, but the causes that they are added to do not.
void leave_out_dropped(Standing& standing, const BarrierSums& barrier, const CriticalPath& path) {
  const double share = saved_share_of(path);
  scale(standing.excesses, share);
  scale(standing.drift_in_causes, share);
  for (double& shadow_ns : standing.shadows_ns) shadow_ns *= share;
  scale(standing.in_all_runs,
        static_cast<double>(barrier.steps.total_ns) /
            static_cast<double>(std::max<Nanos>(path.period().length_ns(), 1)));
}

// Takes what was found of those nodes.
void take_nodes(Standing& to, const Standing& from, auto is_taken) {
  for (const auto list : {&Standing::in_all_runs, &Standing::drift_in_causes}) {
    std::erase_if(to.*list, [&](const StandingExcess& one) { return is_taken(one.node); });
    std::ranges::copy_if(from.*list, std::back_inserter(to.*list), is_taken, &StandingExcess::node);
  }
  to.shadows_ns.resize(from.shadows_ns.size());
  for (std::size_t node = 0; node < from.shadows_ns.size(); ++node) {
    if (is_taken(static_cast<NodeId>(node))) to.shadows_ns[node] = from.shadows_ns[node];
  }
}

}  // namespace

Span in_proportion(Span part, Span whole, Span to) {
  const double scale = static_cast<double>(to.size()) /
                       static_cast<double>(std::max<std::uint64_t>(whole.size(), 1));
  const auto place = [&](Generation at) {
    return scale * static_cast<double>(std::clamp(at, whole.from, whole.end) - whole.from);
  };
  return {to.from + static_cast<std::uint64_t>(place(part.from)),
          to.from + static_cast<std::uint64_t>(std::ceil(place(part.end)))};
}

double covered_share(std::span<const Charge> charges, Span span) {
  constexpr std::uint64_t kParts = 128;
  if (span.empty()) return 0;
  const Grid grid(span, kParts);
  std::vector<double> rates_ns(grid.size());  // In a generation.
  double mean_ns = 0;
  for (const Charge& charge : charges) {
    const StandingExcess& excess = charge.excess;
    std::vector<Spell> spells = excess.spells.empty() ? excess.cause_spells : excess.spells;
    if (spells.empty()) spells = {{excess.span, excess.excess_ns}};
    for (const Spell& spell : spells) {
      const Span at = in_proportion(spell.span, charge.barrier->span, span);
      for (std::size_t i = 0; i < grid.size() && !at.empty(); ++i) {
        const double part_ns = spell.excess_ns *
                               static_cast<double>(at.within(grid.part(i)).size()) /
                               static_cast<double>(at.size());
        rates_ns[i] += part_ns / static_cast<double>(grid.part(i).size());
        mean_ns += part_ns / static_cast<double>(span.size());
      }
    }
  }
  std::uint64_t covered = 0;
  for (std::size_t i = 0; i < grid.size(); ++i)
    covered += 4 * rates_ns[i] >= mean_ns ? grid.part(i).size() : 0;
  return static_cast<double>(covered) / static_cast<double>(span.size());
}

std::vector<Charge> standing_charges(std::vector<BarrierSums>& barriers, Standing& of_nodes,
                                     std::string& doubt) {
  if (barriers.empty()) return {};
  const RunTotals totals(*barriers.front().source);
  if (doubt.empty()) doubt = totals.doubt();
  if (!totals.has_nodes()) return {};
  std::ranges::stable_sort(barriers, std::greater(), [](const BarrierSums& one) {
    return static_cast<double>(one.source->log.info.members.size()) * std::log1p(one.steps.saved);
  });
  const Judged judged = choose_paths(barriers, totals);
  // By op, and unless it is drift by node.
  std::map<std::tuple<std::string, std::string, std::optional<NodeId>>, Charge> largest;
  NodeSet in_wider;
  find_standing(totals, judged.paths, [&](std::size_t index, Standing standing) {
    const BarrierSums* barrier = judged.barriers[index];
    const CriticalPath& path = judged.paths[index];
    if (barrier->steps.dropped > 0) leave_out_dropped(standing, *barrier, path);
    const NodeSet& members = barrier->source->log.info.members;
    take_nodes(of_nodes, standing, [&](NodeId node) {
      return index == 0 || (members.contains(node) && !in_wider.contains(node));
    });
    in_wider.add(members);
    of_nodes.unjudged_ops = standing.unjudged_ops;
    for (StandingExcess& excess : standing.excesses) {
      excess.span = in_proportion(excess.span, path.span(), barrier->span);
      for (Spell& spell : excess.spells)
        spell.span = in_proportion(spell.span, path.span(), barrier->span);
      Charge& charge = largest[{std::string(excess.op.name()), std::string(excess.op.source()),
                                excess.drift ? std::nullopt : std::optional(excess.node)}];
      if (excess.excess_ns > charge.excess.excess_ns) charge = {barrier, std::move(excess)};
    }
  });
  std::vector<Charge> charges;
  for (auto& [key, charge] : largest) {
    if (charge.barrier != nullptr) charges.push_back(std::move(charge));
  }
  return charges;
}

}  // namespace lastin::query
