#include "query/shadow.h"

#include <algorithm>
#include <numeric>

namespace lastin::query {
namespace {

constexpr std::size_t kMostCompared = 16;

// The nodes with the highest scores.
std::vector<std::size_t> foremost(std::span<const NodeLoad> loads, auto score) {
  std::vector<std::size_t> nodes(loads.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  const std::size_t count = std::min(nodes.size(), kMostCompared);
  std::ranges::partial_sort(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(count),
                            std::greater(), [&](std::size_t node) { return score(loads[node]); });
  nodes.resize(count);
  return nodes;
}

double hidden_ns(const NodeLoad& load) { return std::max(load.excess_ns - load.charged_ns, 0.0); }

double charged_in_run_ns(const NodeLoad& load) { return load.charged_ns / load.path_runs; }

// Of two outsiders neither is known to have more to do.
double awaited_base_ns(const NodeLoad& rival, const NodeLoad& own) {
  return rival.is_member ? rival.base_ns : own.is_member ? 0 : own.base_ns;
}

// Raises the shadows to what this rival casts. `hiders` are the other nodes that are charged, by
// falling charge in a run, and `runs` is how many the path has room for.
void cast_shadows(std::span<const NodeLoad> loads, const NodeLoad& rival,
                  std::span<const std::size_t> hiders, double runs, std::vector<double>& shadows) {
  // They hid the rival's excess in turn, but none hid much more than its own.
  double hiding_runs = 0;
  std::size_t hiding = 0;
  for (const std::size_t node : hiders) {
    const double with_runs = std::min(hiding_runs + loads[node].path_runs, runs);
    if (hiding > 0 && hidden_ns(rival) / with_runs > 2 * charged_in_run_ns(loads[node])) break;
    hiding_runs = with_runs;
    ++hiding;
  }
  for (std::size_t i = 0; i < hiders.size(); ++i) {
    const NodeLoad& own = loads[hiders[i]];
    const double more_base_ns = awaited_base_ns(rival, own) - own.base_ns;
    double behind_in_run_ns = std::max(more_base_ns, 0.0) / runs;
    if (i < hiding)
      behind_in_run_ns +=
          std::max(hidden_ns(rival) + std::min(more_base_ns, 0.0), 0.0) / hiding_runs;
    // Two that were on the path too often to have taken turns were on it together, and then the
    // other's delay would go on hiding the rival.
    double shadow_ns = behind_in_run_ns * own.path_runs;
    for (const std::size_t other : hiders) {
      if (other == hiders[i]) continue;
      shadow_ns -= std::clamp(own.path_runs + loads[other].path_runs - runs, 0.0, own.path_runs) *
                   std::min(charged_in_run_ns(loads[other]), behind_in_run_ns);
    }
    shadows[hiders[i]] = std::max(shadows[hiders[i]], std::min(shadow_ns, own.charged_ns));
  }
}

}  // namespace

std::vector<double> shadows_ns(std::span<const NodeLoad> loads) {
  std::vector<double> shadows(loads.size());
  std::vector<std::size_t> charged =
      foremost(loads, [](const NodeLoad& load) { return load.charged_ns; });
  std::erase_if(charged, [&](std::size_t node) {
    return loads[node].charged_ns <= 0 || loads[node].path_runs <= 0 || loads[node].runs <= 0;
  });
  if (charged.empty()) return shadows;
  std::ranges::sort(charged, std::greater(),
                    [&](std::size_t node) { return charged_in_run_ns(loads[node]); });
  const double runs = std::ranges::max(loads, {}, &NodeLoad::runs).runs;
  const auto all_hidden_ns = [](const NodeLoad& load) {
    return (load.is_member ? load.base_ns : 0) + hidden_ns(load);
  };
  for (const auto& rivals : {foremost(loads, all_hidden_ns), foremost(loads, hidden_ns)}) {
    for (const std::size_t rival : rivals) {
      std::vector<std::size_t> hiders = charged;
      std::erase(hiders, rival);
      cast_shadows(loads, loads[rival], hiders, runs, shadows);
    }
  }
  return shadows;
}

}  // namespace lastin::query
