#include "query/costs/side_by_side.h"

#include <algorithm>

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

struct CoupledBarrier {
  const Source* source;
  NodeSet passed;  // The nodes on its paths.

  [[nodiscard]] const NodeSet& members() const { return source->log.info.members; }
};

bool intersect(const NodeSet& one, const NodeSet& other) { return one.without(other) != one; }

std::vector<std::vector<CoupledBarrier>> coupled_groups(std::span<const Source> sources,
                                                        std::span<const Window> windows) {
  std::vector<std::vector<CoupledBarrier>> groups;
  for (std::size_t i = 0; i < sources.size(); ++i) {
    CoupledBarrier own{&sources[i]};
    if (own.members().size() == sources[i].run->nodes) continue;
    const SpanSums sums =
        sum_span(sources[i], windows[i].settled, Detail::with_chains, SummaryPart::paths);
    for (const PathTally& tally : sums.tallies.paths) own.passed.add(tally.node);
    const auto overlaps = [&](const CoupledBarrier& other) {
      return intersect(own.members(), other.members());
    };
    const auto coupled = [&](const CoupledBarrier& other) {
      return intersect(own.passed, other.members()) && intersect(other.passed, own.members());
    };
    const auto group = std::ranges::find_if(groups, [&](const auto& others) {
      return std::ranges::any_of(others, coupled) && std::ranges::none_of(others, overlaps);
    });
    (group != groups.end() ? *group : groups.emplace_back()).push_back(own);
  }
  return groups;
}

}  // namespace

std::map<NodeId, CoupledPlace> coupled_places(std::span<const Source> sources,
                                              std::span<const Window> windows) {
  std::map<NodeId, CoupledPlace> places;
  if (sources.size() < 2 || sources[0].run->mpi) return places;
  const auto groups = coupled_groups(sources, windows);
  for (std::size_t group = 0; group < groups.size(); ++group) {
    if (groups[group].size() < 2) continue;
    for (std::size_t component = 0; component < groups[group].size(); ++component) {
      for (const NodeId node : groups[group][component].members().nodes())
        places.try_emplace(node, CoupledPlace{group, component});
    }
  }
  return places;
}

}  // namespace lastin::query
