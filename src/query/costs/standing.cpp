#include "query/costs/standing.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "query/costs/cause_shares.h"
#include "query/costs/further_runs.h"
#include "query/costs/op_judge.h"
#include "query/costs/rivals.h"
#include "query/steps/components.h"
#include "query/totals/skipped_calls.h"

namespace lastin::query {
namespace {

// Pairs of a node and an op, times slices of time. Each takes 32 bytes.
constexpr std::size_t kMostCells = 2'000'000;
constexpr std::size_t kMostSlices = 128;
constexpr std::size_t kMostJudgedOps = 512;
// An op or an excess with less of the path's time is not worth a word.
constexpr double kLeastShare = 2e-4;

constexpr Period kRunStart{0, 2 * kSecond};

// The run's first seconds, and then the period in equal parts, which nest with the windows.
class Slices {
 public:
  Slices(Period period, std::size_t most, Nanos window_ns) {
    Nanos length_ns = kSecond;
    while (3 * length_ns < 2 * window_ns ||
           period.length_ns() / length_ns > static_cast<Nanos>(most))
      length_ns *= 2;
    for (Nanos end_ns = period.from_ns / length_ns * length_ns; ends_.back() < period.to_ns;
         end_ns += length_ns) {
      if (end_ns > ends_.back()) ends_.push_back(end_ns);
    }
  }

  [[nodiscard]] std::size_t size() const { return ends_.size() - 1; }
  [[nodiscard]] Period at(std::size_t slice) const { return {ends_[slice], ends_[slice + 1]}; }
  [[nodiscard]] bool divide(Period period) const {
    const auto end = std::ranges::upper_bound(ends_, period.from_ns);
    return end != ends_.end() && *end < period.to_ns;
  }
  // For each slice, how much of what it has of `whole` lies in `part`.
  [[nodiscard]] std::vector<double> shares_of(Period part, Period whole) const {
    std::vector<double> shares(size());
    for (std::size_t slice = 0; slice < size(); ++slice) {
      shares[slice] = whole.within({ends_[slice], ends_[slice + 1]}).share_in(part);
    }
    return shares;
  }
  // Calls take(slice, share of the window) for those that it overlaps.
  void spread(const TotalsWindow& window, auto take) const {
    spread(Period{window.from_ns, std::max(window.to_ns, window.from_ns + 1)}, take);
  }
  void spread(Period period, auto take) const {
    auto slice =
        static_cast<std::size_t>(std::ranges::upper_bound(ends_, period.from_ns) - ends_.begin()) -
        1;
    for (; slice < size() && ends_[slice] < period.to_ns; ++slice) {
      take(slice, static_cast<float>(period.share_in({ends_[slice], ends_[slice + 1]})));
    }
  }

 private:
  std::vector<Nanos> ends_{0, kRunStart.to_ns / 2, kRunStart.to_ns};
};

using OpTables = std::unordered_map<std::uint64_t, OpTable>;

// Without cells, for the ops with most time on the paths.
OpTables tables_for(std::span<const CriticalPath> paths, std::size_t most,
                    std::vector<std::uint64_t>& left_out) {
  std::unordered_map<std::uint64_t, std::pair<double, Label>> shares;
  for (const CriticalPath& path : paths) {
    const auto elapsed_ns = static_cast<double>(std::max<Nanos>(path.period().length_ns(), 1));
    path.each_window([&](const TotalsWindow& window) {
      std::vector<double> times_ns(window.ops.size());
      for (const PathTotals& row : window.path->rows) {
        times_ns[row.op] += static_cast<double>(row.path_ns + row.caused_ns);
      }
      for (std::size_t op = 0; op < window.ops.size(); ++op) {
        if (window.path->kinds[op] != PathKind::op) continue;
        auto& [share, label] = shares[window.ops[op].hash()];
        share += times_ns[op] / elapsed_ns;
        label = window.ops[op];
      }
    });
  }
  std::vector<std::pair<double, Label>> ranked;
  for (auto& [hash, op] : shares) {
    if (op.first >= kLeastShare) ranked.push_back(std::move(op));
  }
  std::ranges::sort(ranked, std::greater(), [](const auto& op) { return op.first; });
  for (; ranked.size() > most; ranked.pop_back()) left_out.push_back(ranked.back().second.hash());
  OpTables tables;
  for (const auto& [share, op] : ranked) tables[op.hash()].op = op;
  return tables;
}

// Calls add(cell, row, share) for each of the rows that has a table, in each slice of its window.
template <class Row>
void add_rows(OpTables& tables, const Slices& slices, const TotalsWindow& window,
              const std::vector<Row>& rows, auto add) {
  std::vector<OpTable*> of_op;
  for (std::size_t op = 0; op < window.ops.size(); ++op) {
    const auto found = tables.find(window.ops[op].hash());
    const bool judged =
        found != tables.end() && (!window.path || window.path->kinds[op] == PathKind::op);
    of_op.push_back(judged ? &found->second : nullptr);
  }
  slices.spread(window, [&](std::size_t slice, float share) {
    for (const Row& row : rows) {
      OpTable* const table = of_op[row.op];
      if (table == nullptr) continue;
      const std::size_t nodes = table->cells.size() / slices.size();
      if (raw(row.node) < nodes)
        add(*table, table->cells[slice * nodes + raw(row.node)], row, share);
    }
  });
}

using RowsByOp = std::vector<std::map<NodeId, const OpTotals*>>;

// A node's work on a way that it took throughout the window, as runs of one op.
std::optional<RunSums> sums_on(std::span<const std::uint32_t> way, NodeId node,
                               const RowsByOp& rows) {
  RunSums sums;
  for (const std::uint32_t op : way) {
    const auto row = rows[op].find(node);
    if (row == rows[op].end() || row->second->runs == 0) return std::nullopt;
    const auto runs = static_cast<float>(row->second->runs);
    if (sums.runs == 0) sums.runs = runs;
    if (std::abs(runs - sums.runs) > 1 + sums.runs / 10) return std::nullopt;
    sums.work_ns += static_cast<float>(row->second->work_ns) / runs * sums.runs;
  }
  return sums;
}

void add_like_work(OpTables& tables, const Slices& slices, const TotalsWindow& window) {
  RowsByOp rows;
  const auto add = [&](OpTable& table, std::span<const std::uint32_t> way) {
    const std::size_t nodes = table.cells.size() / slices.size();
    for (const auto& [node, first] : rows[way.front()]) {
      const std::optional<RunSums> sums = sums_on(way, node, rows);
      if (!sums || raw(node) >= nodes) continue;
      table.like_cells.resize(table.cells.size());
      slices.spread(window, [&, place = raw(node), like = *sums](std::size_t slice, float share) {
        RunSums& cell = table.like_cells[slice * nodes + place];
        cell.runs += share * like.runs;
        cell.work_ns += share * like.work_ns;
      });
    }
  };
  const OpWays ways(window.ops);
  for (auto& [hash, table] : tables) {
    for (const std::vector<std::uint32_t>& way : ways.detours_of(table.op)) {
      if (rows.empty()) {
        rows.resize(window.ops.size());
        for (const OpTotals& row : window.rows) rows[row.op][row.node] = &row;
      }
      add(table, way);
    }
  }
}

void add_totals(OpTables& tables, const Slices& slices, const TotalsWindow& window) {
  add_rows(tables, slices, window, window.rows,
           [&](OpTable& table, RunSums& sums, const OpTotals& row, float share) {
             const float runs = share * static_cast<float>(row.runs);
             sums.runs += runs;
             sums.work_ns += share * static_cast<float>(row.work_ns);
             sums.wait_ns += share * static_cast<float>(row.wait_ns);
             if (window.from_ns < kRunStart.to_ns && runs > 0) table.ran_at_start = true;
             if (const std::optional<Nanos>& spread_ns = window.spreads_ns[row.op]) {
               table.spread_weight += runs;
               table.weighted_spread_ns += runs * static_cast<double>(*spread_ns);
             }
           });
}

// An op that began after a set-up has its early time in the part of the run that a range skips.
void add_first_seconds(OpTables& tables, const Slices& slices, const RunTotals& totals,
                       Period skipped) {
  if (std::ranges::all_of(tables, [](const auto& one) { return one.second.ran_at_start; })) return;
  std::unordered_map<std::uint64_t, Nanos> first_ns;
  totals.each_of_nodes({skipped}, [&](const TotalsWindow& window) {
    for (const Label& op : window.ops) {
      Nanos& known_ns = first_ns.try_emplace(op.hash(), window.from_ns).first->second;
      known_ns = std::min(known_ns, window.from_ns);
    }
  });
  totals.each_of_nodes({skipped}, [&](const TotalsWindow& window) {
    if (window.from_ns < skipped.from_ns || window.to_ns > skipped.to_ns) return;
    TotalsWindow early = window;
    std::erase_if(early.rows, [&](const OpTotals& row) {
      const auto table = tables.find(window.ops[row.op].hash());
      return table == tables.end() || table->second.ran_at_start ||
             window.from_ns >= first_ns.at(table->first) + kRunStart.length_ns();
    });
    add_totals(tables, slices, early);
  });
}

void note_surplus(OpTable& table, std::size_t nodes) {
  std::vector<double> means_ns;
  for (std::size_t first = 0; first < table.cells.size(); first += nodes) {
    const std::span slice = std::span(table.cells).subspan(first, nodes);
    means_ns.clear();
    for (std::size_t node = 0; node < nodes; ++node) {
      const RunSums& sums = table.as_peer(first + node);
      if (has_run(sums)) means_ns.push_back(sums.mean_ns());
    }
    if (means_ns.empty()) continue;
    const double peer_ns = lower_median(means_ns);
    for (RunSums& sums : slice)
      sums.surplus_ns = static_cast<float>(sums.work_ns - sums.runs * peer_ns);
  }
}

// By slice and then by node: the window of its totals that fills most of the slice, if that is
// spread over several, as a stopped agent's one window is. Its causes must be taken off in the same
// way.
using LongWindows = std::vector<Period>;

void note_if_long(LongWindows& known, const Slices& slices, std::size_t nodes,
                  const TotalsWindow& window) {
  const Period period = Period::of(window);
  slices.spread(window, [&](std::size_t slice, float share) {
    if (share > 0.4 || slices.at(slice).share_in(period) < 0.5) return;
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) < nodes) known[slice * nodes + raw(row.node)] = period;
    }
  });
}

// By slice and then by node: how much of the slice the node's totals cover.
using Coverage = std::vector<double>;

void note_coverage(Coverage& coverage, const Slices& slices, std::size_t nodes,
                   const TotalsWindow& window) {
  std::vector<bool> noted(nodes);
  for (const OpTotals& row : window.rows) {
    const std::size_t node = raw(row.node);
    if (node >= nodes || noted[node]) continue;
    noted[node] = true;
    slices.spread(window, [&](std::size_t slice, float /*share*/) {
      double& known = coverage[slice * nodes + node];
      known = std::min(known + slices.at(slice).share_in(Period::of(window)), 1.0);
    });
  }
}

// A window ends a moment after its slice. If the node's next one is lost, all its causes in the
// next slice would be taken off that sliver, and leave a peer that seems to need no time.
void forget_slivers(OpTables& tables, const Coverage& coverage, std::size_t nodes) {
  constexpr double kSliver = 0.2;
  for (std::size_t first = 0; first < coverage.size(); first += nodes) {
    const double most = std::ranges::max(std::span(coverage).subspan(first, nodes));
    for (std::size_t cell = first; cell < first + nodes; ++cell) {
      if (coverage[cell] >= kSliver * most) continue;
      for (auto& [hash, table] : tables) {
        table.cells[cell] = {};
        if (!table.like_cells.empty()) table.like_cells[cell] = {};
      }
    }
  }
}

// Replaces the path in the tables, and returns the generations of each slice. The nodes' totals
// hold the delays just `beside` it too, which must not pass for their usual time.
std::vector<Span> add_path(OpTables& tables, const Slices& slices, const CriticalPath& path,
                           std::span<const CriticalPath> beside, const LongWindows& long_windows) {
  for (auto& [hash, table] : tables) {
    for (RunSums& sums : table.cells)
      sums = {sums.runs + sums.further_runs, sums.work_ns, sums.wait_ns, sums.surplus_ns};
  }
  std::vector<Span> spans(slices.size());
  std::vector<CauseShares> all_shares;
  const auto add_window = [&](float weight, const TotalsWindow& window) {
    std::map<const PathTotals*, CauseShares> of_rows;
    add_rows(tables, slices, window, window.path->rows,
             [&](OpTable& table, RunSums& sums, const PathTotals& row, float share) {
               sums.path_runs += weight * share * static_cast<float>(row.runs);
               sums.path_ns += weight * share * static_cast<float>(row.path_ns);
               const float caused_ns = share * static_cast<float>(row.caused_ns);
               if (caused_ns <= 0) return;
               const auto take_off = [&](RunSums& cell, float part) {
                 cell.caused_ns += part * caused_ns;
                 if (share * part < 1) of_rows[&row].emplace_back(&cell, part * caused_ns);
               };
               const Period wider = long_windows[&sums - table.cells.data()];
               if (wider.length_ns() == 0) return take_off(sums, 1);
               const std::size_t nodes = table.cells.size() / slices.size();
               slices.spread(wider, [&](std::size_t slice, float part) {
                 take_off(table.cells[slice * nodes + raw(row.node)], part);
               });
             });
    for (auto& [row, shares] : of_rows) all_shares.push_back(std::move(shares));
  };
  const auto is_divided = std::bind_front(&Slices::divide, &slices);
  const auto add_own = [&](const TotalsWindow& window) {
    const Span span{window.path->first, window.path->first + window.path->generations};
    slices.spread(window, [&](std::size_t slice, float /*share*/) {
      if (span.empty()) return;
      Span& known = spans[slice];
      known = known.empty() ? span
                            : Span{std::min(known.from, span.from), std::max(known.end, span.end)};
    });
    add_window(1, window);
  };
  path.each_window(add_own, is_divided);
  for (const CriticalPath& other : beside)
    other.each_window(std::bind_front(add_window, 0), is_divided);
  std::ranges::for_each(all_shares, move_misplaced);
  return spans;
}

// A seldom barrier's generations are too long to tell when a node's delays were. So the first
// path's account of them stands for a later one's, unless that knows of more.
class FirstCauses {
 public:
  void note_or_apply(OpTables& tables, std::size_t nodes) {
    for (auto& [hash, table] : tables) {
      std::vector<float>& first_ns = caused_ns_[hash];
      if (first_ns.empty())
        std::ranges::transform(table.cells, std::back_inserter(first_ns), &RunSums::caused_ns);
      for (std::size_t node = 0; node < nodes; ++node) {
        double sum_ns = 0;
        double own_ns = 0;
        for (std::size_t cell = node; cell < first_ns.size(); cell += nodes) {
          sum_ns += first_ns[cell];
          own_ns += table.cells[cell].caused_ns;
        }
        if (own_ns > 1.01 * sum_ns) continue;
        for (std::size_t cell = node; cell < first_ns.size(); cell += nodes)
          table.cells[cell].caused_ns = first_ns[cell];
      }
    }
  }

 private:
  std::unordered_map<std::uint64_t, std::vector<float>> caused_ns_;  // As the tables' cells.
};

// By slice and then by node: the longest window that has a fair part of the slice.
using WindowLengths = std::vector<double>;

void note_length(WindowLengths& lengths_ns, const Slices& slices, std::size_t nodes,
                 const TotalsWindow& window) {
  const Period period = Period::of(window);
  slices.spread(window, [&](std::size_t slice, float share) {
    if (share < 0.5 && slices.at(slice).share_in(period) < 0.1) return;
    for (const OpTotals& row : window.rows) {
      if (raw(row.node) >= nodes) continue;
      double& known_ns = lengths_ns[slice * nodes + raw(row.node)];
      known_ns = std::max(known_ns, static_cast<double>(period.length_ns()));
    }
  });
}

// Without the slices in which hosts' counts of runs cannot be compared: one has lost its totals, or
// its agent was away and left one long window, which says nothing of when the runs were.
std::vector<Span> evenly_covered(std::vector<Span> spans, const Coverage& coverage,
                                 const WindowLengths& lengths_ns) {
  const std::size_t nodes = coverage.size() / spans.size();
  for (std::size_t slice = 0; slice < spans.size(); ++slice) {
    for (const std::vector<double>* cells : {&coverage, &lengths_ns}) {
      const auto [least, most] =
          std::ranges::minmax(std::span(*cells).subspan(slice * nodes, nodes));
      if (least < 0.95 * most) spans[slice] = {};
    }
  }
  return spans;
}

// Components that share code differ in their runs by their time steps, and not by their load.
bool is_one_model(const Source& source) {
  if (!source.run->mpi) return true;
  try {
    return components_of(*source.reader, *source.run).size() == 1;
  } catch (const Unsure&) {
    return false;
  }
}

}  // namespace

void find_standing(const RunTotals& totals, std::span<const CriticalPath> paths,
                   const std::function<void(std::size_t, Standing)>& take) {
  if (paths.empty() || !totals.has_nodes()) return;
  Period period = paths.front().period();
  for (const CriticalPath& path : paths) {
    period = {std::min(period.from_ns, path.period().from_ns),
              std::max(period.to_ns, path.period().to_ns)};
  }
  const std::size_t nodes = std::clamp(paths.front().source().run->nodes, 1U, kMaxNodes);
  std::vector<std::uint64_t> unjudged;
  OpTables tables = tables_for(
      paths, std::clamp<std::size_t>(kMostCells / 4 / nodes, 4, kMostJudgedOps), unjudged);
  if (tables.empty()) return;
  const auto [covered, window_ns] = totals.windows_around(period);
  const bool in_part = !paths.front().beside(totals, covered).empty();
  const Slices slices(in_part ? covered : period,
                      std::clamp<std::size_t>(kMostCells / nodes / tables.size(), 1, kMostSlices),
                      in_part ? window_ns : 0);
  for (auto& [hash, table] : tables) table.cells.resize(slices.size() * nodes);
  std::vector<double> all_work_ns(slices.size() * nodes);
  LongWindows long_windows(slices.size() * nodes);
  Coverage coverage(slices.size() * nodes);
  WindowLengths window_lengths_ns(slices.size() * nodes);
  totals.each_of_nodes({kRunStart, period}, [&](const TotalsWindow& window) {
    slices.spread(window, [&](std::size_t slice, float share) {
      for (const OpTotals& row : window.rows) {
        if (raw(row.node) < nodes)
          all_work_ns[slice * nodes + raw(row.node)] += share * static_cast<float>(row.work_ns);
      }
    });
    add_totals(tables, slices, window);
    add_like_work(tables, slices, window);
    note_if_long(long_windows, slices, nodes, window);
    note_coverage(coverage, slices, nodes, window);
    note_length(window_lengths_ns, slices, nodes, window);
  });
  forget_slivers(tables, coverage, nodes);
  if (in_part) add_first_seconds(tables, slices, totals, {kRunStart.to_ns, covered.from_ns});
  std::vector<OpTable*> all_tables;
  for (auto& [hash, table] : tables) {
    note_surplus(table, nodes);
    all_tables.push_back(&table);
  }
  const Source& source = paths.front().source();
  std::optional<bool> one_model;
  FirstCauses first_causes;
  for (std::size_t i = 0; i < paths.size(); ++i) {
    const std::vector<Span> spans =
        add_path(tables, slices, paths[i], paths[i].beside(totals, covered), long_windows);
    if (paths.size() > 1) first_causes.note_or_apply(tables, nodes);
    fold_further_runs(
        all_tables, source.run->mpi ? evenly_covered(spans, coverage, window_lengths_ns) : spans,
        all_work_ns, [&] { return *(one_model = one_model ? *one_model : is_one_model(source)); });
    const double least_ns = kLeastShare * static_cast<double>(paths[i].period().length_ns());
    const NodeSet& members = paths[i].source().log.info.members;
    const std::vector<double> shares = in_part ? slices.shares_of(paths[i].period(), covered)
                                               : std::vector<double>(slices.size(), 1);
    Standing found{.unjudged_ops = unjudged};
    std::vector<OpVerdict> verdicts;
    for (const auto& [hash, table] : tables)
      verdicts.push_back(
          judge_op(table, {spans, least_ns, i == 0 ? nullptr : &members, shares}, found));
    found.shadows_ns = sum_shadows_ns(paths[i], spans, verdicts, all_work_ns);
    // The charges leave that out already.
    for (const StandingExcess& part : found.drift_in_causes) {
      double& shadow_ns = found.shadows_ns[raw(part.node)];
      shadow_ns = std::max(shadow_ns - part.excess_ns, 0.0);
    }
    take(i, std::move(found));
  }
}

}  // namespace lastin::query
