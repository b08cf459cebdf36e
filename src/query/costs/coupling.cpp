#include "query/costs/coupling.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "query/costs/head_start.h"
#include "query/costs/range_times.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"
#include "query/totals/path_rows.h"

namespace lastin::query {
namespace {

constexpr double kLeastPaceShare = 0.02;

using ByComponent = std::vector<double>;

double total_of(const ByComponent& parts) { return std::reduce(parts.begin(), parts.end()); }

// One barrier's critical path.
struct PathOwners {
  ByComponent ops_ns;
  double calls_ns = 0;  // Messages, collectives and the rest, whose rank is not kept.
};

PathOwners owners_of(const CriticalPath& path, std::span<const Component> components) {
  std::unordered_map<std::uint64_t, ByComponent> runners;  // By op.
  path.each_window([&](const TotalsWindow& window) {
    for (const PathTotals& row : window.path->rows) {
      const std::size_t owner = component_with(components, row.node);
      if (window.path->kinds[row.op] != PathKind::op || owner == components.size()) continue;
      runners.try_emplace(window.ops[row.op].hash(), components.size()).first->second[owner] +=
          static_cast<double>(row.path_ns + row.caused_ns + 1);
    }
  });
  PathOwners owners{ByComponent(components.size())};
  const PathRows rows = rows_of(path);
  const SpanSums sums = path.sums(Detail::without_chains);
  // Causes that stand for many ops are in no window, and nor are pauses.
  for (const OpTally& tally : sums.tallies.ops) {
    const std::size_t owner = component_with(components, tally.blame.worst.node);
    if (tally.kind != CauseKind::op || tally.blame.steps == 0 || owner == components.size())
      continue;
    const auto [found, fresh] = runners.try_emplace(tally.op.hash(), components.size());
    if (fresh) found->second[owner] = 1;
  }
  ByComponent charged_ns(components.size());
  for (const auto& [node, blame] : sums.tallies.nodes) {
    if (const std::size_t owner = component_with(components, node); owner < components.size())
      charged_ns[owner] += static_cast<double>(blame.excess_ns);
  }
  for (const PathShare& row : rows.all.all()) {
    // It may be a wait for any component, so it is not known to be this one's own.
    if (row.kind == PathKind::unknown) continue;
    const auto found = runners.find(row.op.hash());
    const ByComponent& weights = found != runners.end() ? found->second : charged_ns;
    if ((row.kind != PathKind::op && row.kind != PathKind::relay) || total_of(weights) <= 0) {
      owners.calls_ns += row.path_ns;
      continue;
    }
    const double scale = row.path_ns / total_of(weights);
    for (std::size_t i = 0; i < components.size(); ++i) owners.ops_ns[i] += scale * weights[i];
  }
  return owners;
}

// Both the busiest rank's work and the component's time on its own path fall short of what it needs
// alone: the first if ranks take turns at being slow, the second by what it does before a wait.
ComponentLoad own_load(const PathOwners& path, std::size_t self, double busiest_ns, bool one_rank) {
  if (one_rank) return {busiest_ns, busiest_ns};
  const double work_ns = std::max(path.ops_ns[self], busiest_ns);
  return {work_ns + path.calls_ns * path.ops_ns[self] / std::max(total_of(path.ops_ns), 1.0),
          work_ns};
}

ByComponent shared_out(double wait_ns, ByComponent on_path_ns, std::size_t self) {
  on_path_ns[self] = 0;
  // Waits that are too brief to be followed can still be only for the one other component.
  if (on_path_ns.size() == 2) on_path_ns[1 - self] = 1;
  const double scale = std::max(wait_ns, 0.0) / std::max(total_of(on_path_ns), 1.0);
  for (double& part_ns : on_path_ns) part_ns *= scale;
  return on_path_ns;
}

std::string with_ranks(const Component& component) {
  if (component.named_by_ranks) return "component " + component.name;
  return fmt::format("{} ({}{} {})", component.name, kRank, component.ranks.size() > 1 ? "s" : "",
                     nodes_text(component.ranks));
}

std::optional<Source> widest_barrier(const Source& any, std::span<const Progress> barriers,
                                     const Component& component) {
  for (const Progress& barrier : barriers) {
    if (!component.barriers.empty() && barrier.log.info.name == component.barriers[0])
      return Source{any.reader, any.run, barrier.log};
  }
  return std::nullopt;
}

// Head starts are looked up only if they would matter, since that takes each component's steps.
ByComponent gains_of(const Source& source, std::span<const Component> components,
                     std::vector<ComponentLoad> loads, double elapsed_ns) {
  ByComponent gains_ns = component_gains_ns(loads, elapsed_ns);
  for (ComponentLoad& load : loads) load.has_head_start = !load.serves;
  if (!source.run->mpi || component_gains_ns(loads, elapsed_ns) == gains_ns) return gains_ns;
  for (std::size_t i = 0; i < loads.size(); ++i) {
    loads[i].has_head_start =
        !loads[i].serves && has_head_start(source, components, i, loads[i].work_ns / elapsed_ns);
  }
  return component_gains_ns(loads, elapsed_ns);
}

Nanos last_trigger_ns(const std::optional<Source>& source) {
  return source ? period_of(*source, resolve(*source, {}).settled).to_ns : 0;
}

}  // namespace

Period coupled_period(const Source& source, Range range, std::span<const Component> components) {
  const Period period = period_of(source, resolve(source, range).settled);
  if (range.to || !source.log.holds_steps() || components.size() < 2 || period.length_ns() == 0)
    return period;
  const std::vector<Progress> barriers = source.reader->barriers(source.run->id).whole();
  std::vector<Nanos> ends_ns;
  ends_ns.reserve(components.size());
  for (const Component& one : components)
    ends_ns.push_back(last_trigger_ns(widest_barrier(source, barriers, one)));
  const auto last = std::ranges::max_element(ends_ns);
  const Nanos together_ns =
      period.to_ns + std::llround(kLeastPaceShare * static_cast<double>(period.length_ns()));
  if (*last <= together_ns) return period;
  // Its last collectives may be those of the final output.
  const Nanos end_ns = last_trigger_ns(
      find_steps_of(*source.reader, source.run, components[last - ends_ns.begin()].ranks));
  return {period.from_ns, end_ns > together_ns ? end_ns : period.to_ns};
}

std::vector<ComponentTimes> component_times(const Source& source, const RunTotals& totals,
                                            std::span<const Component> components, Period period) {
  const std::vector<NodeTimes> ranks =
      range_times(source, totals, std::min(source.run->nodes, kMaxNodes), period);
  const std::vector<Progress> barriers = source.reader->barriers(source.run->id).whole();
  // A live run's latest window is not stored yet, and must not pass for slack. But a rank that
  // lacks more than one may have done nothing since.
  const Nanos lag_ns = totals.windows_around(period).second + kSecond;
  // All ranks' totals may await `lastin recover`, and their first seconds do not stand for the
  // rest.
  const Nanos least_covered_ns =
      std::max(std::ranges::max(ranks, {}, &NodeTimes::covered_ns).covered_ns,
               period.length_ns() - lag_ns) -
      lag_ns;
  std::vector<ComponentTimes> all;
  std::vector<PathOwners> paths;
  for (const Component& component : components) {
    ComponentTimes& one = all.emplace_back(ComponentTimes{component});
    PathOwners& path = paths.emplace_back(PathOwners{ByComponent(components.size())});
    const std::optional<Source> own = widest_barrier(source, barriers, component);
    if (own) one.span = generations_in(*own, period);
    if (!one.span.empty()) {
      one.barrier = own;
      path = owners_of(CriticalPath(*own, totals, one.span), components);
    }
    double busiest_ns = 0;
    double next_ns = 0;
    Nanos covered_ns = period.length_ns();
    for (const NodeId rank : component.ranks.nodes()) {
      const NodeTimes& times = ranks[raw(rank)];
      const bool breaks_off = times.covered_ns < least_covered_ns;
      one.breaks_off = one.breaks_off || breaks_off;
      const double scale = breaks_off
                               ? 1
                               : static_cast<double>(period.length_ns()) /
                                     static_cast<double>(std::max<Nanos>(times.covered_ns, 1));
      one.mean.add(times, scale / static_cast<double>(component.ranks.size()));
      const double work_ns = scale * times.work_ns;
      next_ns = std::max(next_ns, std::min(busiest_ns, work_ns));
      if (work_ns > busiest_ns) std::tie(one.busiest, busiest_ns) = std::pair(rank, work_ns);
      covered_ns = std::min(covered_ns, times.covered_ns);
    }
    one.mean.covered_ns = covered_ns;
    if (component.ranks.size() > 1) one.surplus_ns = busiest_ns - next_ns;
    one.load = own_load(path, all.size() - 1, busiest_ns, component.ranks.size() == 1);
    one.load.serves = !one.barrier;
  }
  // One without a barrier goes by the path that is most like the job's own.
  const auto busiest = std::ranges::max_element(all, {}, [](const ComponentTimes& one) {
    return std::pair(one.barrier.has_value(), one.load.own_ns);
  });
  std::vector<ComponentLoad> loads;
  for (std::size_t i = 0; i < all.size(); ++i) {
    ComponentTimes& one = all[i];
    const PathOwners& path = paths[one.barrier ? i : busiest - all.begin()];
    one.load.waits_ns =
        shared_out(one.mean.work_ns + one.mean.wait_ns - one.load.own_ns, path.ops_ns, i);
    loads.push_back(one.load);
  }
  const ByComponent gains_ns =
      gains_of(source, components, std::move(loads), static_cast<double>(period.length_ns()));
  for (std::size_t i = 0; i < all.size(); ++i) all[i].gain_ns = gains_ns[i];
  return all;
}

bool all_work_is_known(std::span<const ComponentTimes> components) {
  return std::ranges::all_of(
      components, [](const auto& one) { return one.mean.covered_ns > 0 && !one.breaks_off; });
}

bool holds_up(const ComponentTimes& component, Period period) {
  return component.gain_ns >= kLeastPaceShare * static_cast<double>(period.length_ns());
}

std::string pace_text(std::span<const ComponentTimes> components, Period period) {
  if (components.size() < 2 || !all_work_is_known(components)) return "";
  const auto percent = [&](double time_ns) {
    return 100 * time_ns / static_cast<double>(period.length_ns());
  };
  const auto first = std::ranges::max_element(components, {}, &ComponentTimes::gain_ns);
  if (!holds_up(*first, period)) {
    return fmt::format(
        "none of the {} components sets the pace alone: more ranks for any one "
        "would gain under {:.0f}%",
        components.size(), 100 * kLeastPaceShare);
  }
  const auto second = std::ranges::max_element(components, {}, [&](const ComponentTimes& one) {
    return &one == &*first ? -1 : one.gain_ns;
  });
  std::string text = fmt::format("{} sets the pace: more ranks there could gain up to {} ({:.0f}%)",
                                 with_ranks(first->component),
                                 time_text(std::llround(first->gain_ns)), percent(first->gain_ns));
  if (4 * second->gain_ns < first->gain_ns) return text;
  return fmt::format("{}, and for {} {:.0f}%", text, second->component.name,
                     percent(second->gain_ns));
}

}  // namespace lastin::query
