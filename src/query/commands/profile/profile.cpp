#include "query/commands/profile/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "query/commands/experiment/experiment_sums.h"
#include "query/costs/range_times.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"
#include "query/totals/path_rows.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

// Of one node, or of a host's together.
struct NodeUse : NodeTimes {
  std::uint64_t last = 0;
  double path_ns = 0;

  void merge(const NodeUse& other) {
    add(other);
    last += other.last;
    path_ns += other.path_ns;
  }
};

// Indexed by node.
std::vector<NodeUse> uses_in(const Source& source, const NodeSet& nodes, const RunTotals& totals,
                             Period period) {
  const auto& members = nodes.ranges();
  std::vector<NodeUse> uses;
  for (const NodeTimes& times :
       range_times(source, totals, members.empty() ? 0 : members.back().last + 1, period)) {
    uses.push_back({times});
  }
  return uses;
}

void each_op_row(const CriticalPath& path, std::size_t nodes, auto take) {
  path.each_window([&](const TotalsWindow& window) {
    for (const PathTotals& row : window.path->rows) {
      if (window.path->kinds[row.op] == PathKind::op && raw(row.node) < nodes) take(row);
    }
  });
}

// The part of the nodes' time on the path that chains do not list.
void add_folded(std::vector<NodeUse>& uses, const CriticalPath& path) {
  each_op_row(path, uses.size(), [&](const PathTotals& row) {
    uses[raw(row.node)].path_ns += static_cast<double>(row.folded_ns);
  });
}

// In a pipeline chains are longer than their generations, so their links add up to more than the
// path. Then its time is shared out as the windows have it, if they know the nodes.
void fit_into_path(std::vector<NodeUse>& uses, const CriticalPath& path, bool has_nodes) {
  const auto sum_ns = [&] {
    return std::transform_reduce(uses.begin(), uses.end(), 0.0, std::plus(),
                                 std::mem_fn(&NodeUse::path_ns));
  };
  const PathRows rows = rows_of(path);
  double path_ns = 0;
  for (const PathShare& row : rows.all.all()) {
    // A rank's links take in its calls.
    if (row.kind == PathKind::op || path.source().run->mpi) path_ns += row.path_ns;
  }
  // Links and windows are timed on different clocks.
  if (sum_ns() <= std::min(1.01 * path_ns, 1.001 * rows.all.path_ns())) return;
  if (has_nodes) {
    for (NodeUse& use : uses) use.path_ns = 0;
    each_op_row(path, uses.size(), [&](const PathTotals& row) {
      uses[raw(row.node)].path_ns += static_cast<double>(row.path_ns + row.caused_ns);
    });
  }
  const double scale = std::min(path_ns / std::max(sum_ns(), 1.0), 1.0);
  for (NodeUse& use : uses) use.path_ns *= scale;
}

std::vector<PathTally> paths_in(const CriticalPath& path) {
  SpanSums sum = path.sums(Detail::with_chains, SummaryPart::paths);
  std::uint64_t counted = 0;
  for (const PathTally& tally : sum.tallies.paths) counted += tally.last;
  // Summaries of format 1 do not tell.
  if (counted < sum.steps.saved) {
    sum = path.sums(Detail::with_chains, SummaryPart::paths, kEntriesOnly);
  }
  return std::move(sum.tallies.paths);
}

Json use_json(Json row, const NodeUse& use, const RunInfo& run) {
  const auto known = [&](double time_ns) {
    return use.covered_ns == 0 ? Json() : Json(std::llround(time_ns));
  };
  row.update({{"last", use.last},
              {"path_ns", std::llround(use.path_ns)},
              {"work_ns", known(use.work_ns)},
              {"wait_ns", known(use.wait_ns)},
              {"off_cpu_ns", run.mpi ? known(use.off_cpu_ns) : Json()},
              {"covered_ns", use.covered_ns}});
  return row;
}

}  // namespace

NodeSet all_nodes(const RunInfo& run) {
  return NodeSet::of_range({}, NodeId{std::clamp(run.nodes, 1U, kMaxNodes) - 1});
}

NodeSet default_nodes(const Source& source) {
  return source.log.holds_steps() ? all_nodes(*source.run) : source.log.info.members;
}

Source open_main_barrier(Reader& reader, std::string_view run, std::string_view barrier) {
  if (!barrier.empty()) return open_barrier(reader, run, barrier);
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (const auto steps = info->mpi ? find_steps(reader, info) : std::nullopt) return *steps;
  const std::vector<Progress> all = reader.barriers(info->id).whole();
  if (all.empty()) {
    throw NotFound(fmt::format("none of the barriers of run {} has reached the store", info->name));
  }
  const auto main = std::ranges::max_element(all, {}, claim_to_be_main);
  return {&reader, info, main->log};
}

Listing<Json> profile(const Source& source, By by, Range range,
                      const std::optional<NodeSet>& nodes) {
  if (by == By::op) return profile_by_op(source, range);
  if (by == By::step || by == By::link || by == By::file)
    throw BadInput("a profile is by op, node, rank or host");
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  const NodeSet listed = nodes.value_or(default_nodes(source));
  std::vector<NodeUse> uses = uses_in(source, listed, totals, period_of(source, window.settled));
  const CriticalPath path(source, totals, window.settled);
  if (source.run->mpi) add_folded(uses, path);
  for (const PathTally& tally : paths_in(path)) {
    if (raw(tally.node) < uses.size())
      uses[raw(tally.node)].merge({{}, tally.last, static_cast<double>(tally.path_ns)});
  }
  fit_into_path(uses, path, totals.has_nodes());
  const Json start = {{"run", source.run->name}, {"barrier", source.barrier()}};
  std::map<std::string_view, std::pair<NodeSet, NodeUse>> hosts;
  for (const NodeId node : listed.nodes()) {
    if (by == By::host) {
      auto& [its_nodes, use] = hosts[source.host_of(node)];
      its_nodes.add(node);
      use.merge(uses[raw(node)]);
      continue;
    }
    Json row = start;
    row.update({{"node", node}, {"host", text_or_null(source.host_of(node))}});
    result.items.push_back(use_json(std::move(row), uses[raw(node)], *source.run));
  }
  for (const auto& [name, host] : hosts) {
    Json row = start;
    row.update({{"host", text_or_null(name)}, {"nodes", host.first.to_string()}});
    result.items.push_back(use_json(std::move(row), host.second, *source.run));
  }
  std::ranges::stable_sort(result.items, std::greater(), [](const Json& row) {
    const Json& work_ns = row["work_ns"];
    return std::pair(work_ns.is_null() ? -1 : work_ns.get<Nanos>(), row["path_ns"].get<Nanos>());
  });
  return result;
}

Listing<Json> profile_summary(const Source& source, Range range,
                              const std::optional<NodeSet>& nodes) {
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  const Period period = period_of(source, window.settled);
  const NodeSet listed = nodes.value_or(default_nodes(source));
  const std::vector<NodeUse> uses = uses_in(source, listed, totals, period);
  const std::vector<NodeId> members = listed.nodes();
  Nanos covered_ns = members.empty() ? 0 : period.length_ns();
  double mean = 0;
  double most = 0;
  for (const NodeId node : members) {
    const NodeUse& use = uses[raw(node)];
    const auto node_ns = static_cast<double>(std::max<Nanos>(use.covered_ns, 1));
    const double workers = std::max(std::round((use.work_ns + use.wait_ns) / node_ns), 1.0);
    const double busy = std::min(use.work_ns / (workers * node_ns), 1.0);
    covered_ns = std::min(covered_ns, use.covered_ns);
    mean += busy / static_cast<double>(members.size());
    most = std::max(most, busy);
  }
  result.items.push_back({{"run", source.run->name},
                          {"barrier", source.barrier()},
                          {"elapsed_ns", period.length_ns()},
                          {"covered_ns", covered_ns},
                          {"load_balance", covered_ns > 0 && most > 0 ? Json(mean / most) : Json()},
                          {"parallel_efficiency", covered_ns > 0 ? Json(mean) : Json()}});
  return result;
}

std::string profile_text(const std::vector<Json>& rows, By by, std::string_view node_word) {
  if (by == By::op) return profile_by_op_text(rows, node_word);
  const bool by_node = by == By::node;
  Table table({by_node ? fmt::format(">{}", node_word) : "host",
               by_node ? "host" : fmt::format("{}s", node_word), ">work", ">off CPU", ">waiting",
               ">on the path", ">times last"});
  for (const Json& row : rows) {
    table.row({text_of(row[by_node ? "node" : "host"]),
               by_node ? text_of(row["host"]) : nodes_cell(text_of(row["nodes"])),
               time_cell(row["work_ns"]), time_cell(row["off_cpu_ns"]), time_cell(row["wait_ns"]),
               time_cell(row["path_ns"]), text_of(row["last"])});
  }
  add_job_columns(table, rows);
  return table.str();
}

std::string profile_summary_text(const Json& summary, std::string_view node_word) {
  const Nanos elapsed_ns = summary["elapsed_ns"];
  const Nanos covered_ns = summary["covered_ns"];
  std::string text = fmt::format("Elapsed: {}\n", time_text(elapsed_ns));
  if (summary["load_balance"].is_null()) {
    return text +
           fmt::format("Load balance is not known: not every {}'s work was recorded.\n", node_word);
  }
  text += fmt::format(
      "Load balance: {:.1f}% (the mean {}'s work over the busiest one's)\n"
      "Parallel efficiency: {:.1f}% (the mean {}'s work over the elapsed time)\n",
      100 * summary["load_balance"].get<double>(), node_word,
      100 * summary["parallel_efficiency"].get<double>(), node_word);
  if (covered_ns >= elapsed_ns - elapsed_ns / 50) return text;
  return text +
         fmt::format("Both are for the {} in which work was recorded.\n", time_text(covered_ns));
}

}  // namespace lastin::query
