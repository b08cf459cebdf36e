#include "query/profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "query/step_source.h"
#include "query/sweep.h"
#include "query/windows.h"
#include "query/words.h"

namespace lastin::query {
namespace {

// Of one node, or of a host's together. Times from totals are fractions of windows.
struct NodeUse {
  std::uint64_t last = 0;
  Nanos path_ns = 0;
  double work_ns = 0;
  double wait_ns = 0;
  double off_cpu_ns = 0;
  Nanos covered_ns = 0;

  void add(const NodeUse& other) {
    last += other.last;
    path_ns = add_times(path_ns, other.path_ns);
    work_ns += other.work_ns;
    wait_ns += other.wait_ns;
    off_cpu_ns += other.off_cpu_ns;
    covered_ns = add_times(covered_ns, other.covered_ns);
  }
};

void add_window(std::vector<NodeUse>& uses, const TotalsWindow& window, Period period) {
  const Period inside = Period::of(window).within(period);
  const double share = Period::of(window).share_in(period);
  std::vector<bool> seen(uses.size());
  for (const OpTotals& row : window.rows) {
    if (raw(row.node) >= uses.size()) continue;
    uses[raw(row.node)].add({.work_ns = share * static_cast<double>(row.work_ns),
                             .wait_ns = share * static_cast<double>(row.wait_ns),
                             .off_cpu_ns = share * static_cast<double>(row.off_cpu_ns),
                             .covered_ns = seen[raw(row.node)] ? 0 : inside.length_ns()});
    seen[raw(row.node)] = true;
  }
}

// Indexed by node, up to the barrier's last member.
std::vector<NodeUse> uses_in(const Source& source, const RunTotals& totals, Period period) {
  const auto& members = source.log.info.members.ranges();
  std::vector<NodeUse> uses(members.empty() ? 0 : members.back().last + 1);
  totals.each_of_nodes({period},
                       [&](const TotalsWindow& window) { add_window(uses, window, period); });
  return uses;
}

// The part of the nodes' time on the path that chains do not list.
void add_folded(std::vector<NodeUse>& uses, const CriticalPath& path) {
  path.each_window([&](const TotalsWindow& window) {
    for (const PathTotals& row : window.path->rows) {
      if (window.path->kinds[row.op] != PathKind::op || raw(row.node) >= uses.size()) continue;
      uses[raw(row.node)].add({.path_ns = row.folded_ns});
    }
  });
}

std::vector<PathTally> paths_in(const Source& steps, Span of_steps) {
  if (of_steps.empty()) return {};
  const auto [source, range] = generations_of(steps, {of_steps.from, of_steps.last()});
  const Span span = resolve(source, range).settled;
  SpanSums sum = sum_span(source, span, Detail::with_chains, SummaryPart::paths);
  std::uint64_t counted = 0;
  for (const PathTally& tally : sum.tallies.paths) counted += tally.last;
  // Summaries of format 1 do not tell.
  if (counted < sum.steps.saved) {
    sum = sum_span(source, span, Detail::with_chains, SummaryPart::paths, kEntriesOnly);
  }
  return std::move(sum.tallies.paths);
}

Json use_json(Json row, const NodeUse& use, const RunInfo& run) {
  const auto known = [&](double time_ns) {
    return use.covered_ns == 0 ? Json() : Json(std::llround(time_ns));
  };
  row.update({{"last", use.last},
              {"path_ns", use.path_ns},
              {"work_ns", known(use.work_ns)},
              {"wait_ns", known(use.wait_ns)},
              {"off_cpu_ns", run.mpi ? known(use.off_cpu_ns) : Json()},
              {"covered_ns", use.covered_ns}});
  return row;
}

std::string time_cell(const Json& time_ns) { return time_ns.is_null() ? "?" : time_text(time_ns); }

}  // namespace

Source open_main_barrier(Reader& reader, std::string_view run, std::string_view barrier) {
  if (!barrier.empty()) return open_barrier(reader, run, barrier);
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (const auto steps = info->mpi ? find_steps(reader, info) : std::nullopt) return *steps;
  const Listing<Progress> all = reader.barriers(info->id);
  if (!all.doubt.empty()) throw Unsure(all.doubt);
  if (all.items.empty()) {
    throw NotFound(fmt::format("none of the barriers of run {} has reached the store", info->name));
  }
  const auto main = std::ranges::max_element(all.items, {}, [](const Progress& progress) {
    return std::pair(progress.log.info.name == "step", progress.saved);
  });
  return {&reader, info, main->log};
}

Listing<Json> profile(const Source& source, By by, Range range) {
  if (by == By::op) return profile_by_op(source, range);
  if (by == By::step) throw BadInput("a profile is by op, node, rank or host");
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  std::vector<NodeUse> uses = uses_in(source, totals, period_of(source, window.settled));
  if (source.run->mpi) add_folded(uses, CriticalPath(source, totals, window.settled));
  for (const PathTally& tally : paths_in(source, window.settled)) {
    if (raw(tally.node) < uses.size()) uses[raw(tally.node)].add({tally.last, tally.path_ns});
  }
  const Json start = {{"run", source.run->name}, {"barrier", source.barrier()}};
  std::map<std::string_view, std::pair<NodeSet, NodeUse>> hosts;
  for (const NodeId node : source.log.info.members.nodes()) {
    if (by == By::host) {
      auto& [nodes, use] = hosts[source.host_of(node)];
      nodes.add(node);
      use.add(uses[raw(node)]);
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

Listing<Json> profile_summary(const Source& source, Range range) {
  const Window window = resolve(source, range);
  const RunTotals totals(source);
  Listing<Json> result{.doubt = window.doubt.empty() ? totals.doubt() : window.doubt};
  const Period period = period_of(source, window.settled);
  const std::vector<NodeUse> uses = uses_in(source, totals, period);
  const std::vector<NodeId> members = source.log.info.members.nodes();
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
               by_node ? text_of(row["host"]) : fmt::format("{:.24}", text_of(row["nodes"])),
               time_cell(row["work_ns"]), time_cell(row["off_cpu_ns"]), time_cell(row["wait_ns"]),
               time_cell(row["path_ns"]), text_of(row["last"])});
  }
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
