#include "query/routines/routine_top.h"

#include <fmt/format.h>

#include <cmath>

#include "query/read/words.h"
#include "query/routines/routine_times.h"

namespace lastin::query {
namespace {

struct LossInRoutine {
  NodeId node{};
  PathShares by_op;
  double standing_ns = 0;
};

Ranking nodes_in_routine_ranking(const Source& source, const TopOptions& options) {
  const Window window = resolve(source, options.range);
  const RunTotals totals(source);
  Ranking result;
  result.in_routine = true;
  result.doubt = window.doubt.empty() ? totals.doubt() : window.doubt;
  Routines routines = read_routines(source, result.doubt);
  const ChosenRoutine chosen(routines, options.routine.value());
  const CriticalPath path(source, totals, window.settled);
  std::unordered_map<std::uint64_t, double> shares;
  const auto share_of = [&](const Label& op) {
    const auto [known, is_new] = shares.try_emplace(op.hash());
    if (is_new && op != Label()) known->second = chosen.share_of(op, path.period());
    return known->second;
  };
  std::map<std::pair<std::string_view, NodeId>, LossInRoutine> losses;
  const auto add = [&](NodeId node, const Label& op, double excess_ns, bool standing) {
    const double part_ns = share_of(op) * excess_ns;
    if (part_ns < 1) return;
    LossInRoutine& loss = losses[{source.host_of(node), options.by == By::node ? node : NodeId{}}];
    loss.node = node;
    loss.by_op.at(PathKind::op, {}, op).path_ns += part_ns;
    loss.standing_ns += standing ? part_ns : 0;
  };
  path.each_window([&](const TotalsWindow& one) {
    for (const PathTotals& row : one.path->rows) {
      if (one.path->kinds[row.op] == PathKind::op)
        add(row.node, one.ops[row.op], static_cast<double>(row.caused_ns), false);
    }
  });
  find_standing(totals, {&path, 1}, [&](std::size_t, const Standing& standing) {
    for (const StandingExcess& one : standing.excesses) {
      if (one.scope == CauseScope::node) add(one.node, one.op, one.excess_ns, true);
    }
  });
  chosen.check(source, result.doubt);
  for (const auto& [who, loss] : losses) {
    const Label& op = std::ranges::max_element(loss.by_op.all(), {}, &PathShare::path_ns)->op;
    Json row = {{"run", source.run->name}, {"barrier", source.barrier()}};
    if (options.by == By::node) row["node"] = loss.node;
    row["host"] = text_or_null(who.first);
    if (options.by == By::host) {
      const auto host = std::ranges::find(source.run->hosts, who.first, &HostInfo::name);
      row["nodes"] = host == source.run->hosts.end() ? "" : host->nodes.to_string();
    }
    row.update({{"lost_ns", std::llround(loss.by_op.path_ns())},
                {"standing_ns", std::llround(loss.standing_ns)},
                {"share", loss.by_op.path_ns() /
                              static_cast<double>(std::max<Nanos>(path.period().length_ns(), 1))},
                {"op", op.name()},
                {"source", text_or_null(op.source())}});
    result.items.push_back(std::move(row));
  }
  std::ranges::stable_sort(result.items, std::greater(),
                           [](const Json& row) { return row["lost_ns"].get<Nanos>(); });
  result.items.resize(std::min(result.items.size(), options.limit));
  return result;
}

}  // namespace

Ranking top_in_routine(std::span<const Source> sources, const TopOptions& options) {
  if (options.by == By::link || options.by == By::file)
    throw BadInput("a routine is ranked by step, node, rank, host or op");
  if (sources.empty()) return {};
  const std::vector<Window> windows = resolve_all(sources, options.range);
  const Source& main = sources[main_barrier(windows)];
  if (options.by == By::node || options.by == By::host)
    return nodes_in_routine_ranking(main, options);

  std::string doubt;
  Routines routines = read_routines(main, doubt);
  const ChosenRoutine chosen(routines, options.routine.value());
  const Period period = period_of(main, windows[main_barrier(windows)].settled);
  const auto is_its_own = [&](const Label& op) { return chosen.share_of(op, period) >= 0.5; };
  TopOptions plain = options;
  plain.routine.reset();
  std::unordered_map<std::uint64_t, bool> known;
  if (options.by == By::step) {
    plain.filter.among_ops = [&](const Label& op) {
      const auto [answer, is_new] = known.try_emplace(op.hash());
      if (is_new) answer->second = is_its_own(op);
      return answer->second;
    };
  } else {
    plain.limit = kMaxTopRows;
  }
  Ranking ranking = top(sources, plain);
  if (ranking.doubt.empty()) ranking.doubt = doubt;
  std::erase_if(ranking.items, [&](const Json& row) {
    if (options.by == By::step) return false;
    return row["op"].is_null() || !is_its_own(op_of_row(row));
  });
  ranking.items.resize(std::min(ranking.items.size(), options.limit));
  ranking.uncharged_ns = 0;
  // Without callers, a routine is known only by the names of its ops.
  if (!chosen.is_known() && !routines.knows_callers())
    routine_times(CriticalPath(main, RunTotals(main), resolve(main, {}).settled), routines);
  chosen.check(main, ranking.doubt);
  return ranking;
}

std::string top_nodes_in_routine_text(const Ranking& ranking, By by, std::string_view node_word) {
  if (ranking.items.empty()) return fmt::format("No {} was late in that routine.\n", node_word);
  const bool by_node = by == By::node;
  Table table({by_node ? fmt::format(">{}", node_word) : "host",
               by_node ? "host" : fmt::format("{}s", node_word), ">cost up to", ">share", "op"});
  for (const Json& row : ranking.items) {
    table.row({text_of(row[by_node ? "node" : "host"]),
               by_node ? text_of(row["host"]) : nodes_cell(text_of(row["nodes"])),
               time_text(row["lost_ns"]), fmt::format("{:.2f}%", 100 * row["share"].get<double>()),
               text_of(row["op"])});
  }
  return table.str();
}

}  // namespace lastin::query
