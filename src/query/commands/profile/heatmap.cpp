#include <algorithm>
#include <cmath>
#include <numeric>
#include <unordered_map>

#include "query/commands/profile/overview.h"
#include "query/commands/top/top.h"
#include "query/read/grid.h"

namespace lastin::query {
namespace {

// A time for each column.
using HeatRow = std::vector<Nanos>;

Nanos sum_of(const HeatRow& cells) {
  return std::accumulate(cells.begin(), cells.end(), Nanos{0}, add_times);
}

// How the spells fall on the columns' saved generations.
std::vector<double> weights_of(const std::vector<Spell>& spells, const Grid& grid,
                               const std::vector<double>& saved_shares) {
  std::vector<double> weights(grid.size());
  for (const Spell& spell : spells) {
    const Span span = spell.span.within({grid.part(0).from, grid.part(grid.size() - 1).end});
    if (span.empty()) continue;
    for (std::size_t i = grid.place(span.from); i <= grid.place(span.last()); ++i) {
      weights[i] += spell.excess_ns * saved_shares[i] *
                    static_cast<double>(span.within(grid.part(i)).size()) /
                    static_cast<double>(span.size());
    }
  }
  return weights;
}

// Adds just that much in all, unless no column has a weight.
void spread_over(HeatRow& cells, Nanos time_ns, const std::vector<double>& weights) {
  const double all = std::accumulate(weights.begin(), weights.end(), 0.0);
  double so_far = 0;
  Nanos given_ns = 0;
  for (std::size_t i = 0; all > 0 && i < cells.size(); ++i) {
    so_far += weights[i];
    const Nanos due_ns = std::llround(so_far / all * static_cast<double>(time_ns));
    cells[i] = std::max<Nanos>(add_times(cells[i], due_ns - given_ns), 0);
    given_ns = due_ns;
  }
}

struct CausesByColumn {
  std::vector<HeatRow> rows;  // The last is for all nodes that have none of their own.
  std::vector<double> saved_shares;
};

CausesByColumn sum_causes(const Source& source, Span settled, const Grid& grid,
                          const std::unordered_map<NodeId, std::size_t>& row_of) {
  CausesByColumn sums{std::vector(row_of.size() + 1, HeatRow(grid.size())),
                      std::vector(grid.size(), 1.0)};
  const auto blame = [&](NodeId node, Generation generation, Nanos excess_ns) {
    const auto row = row_of.find(node);
    Nanos& cell =
        sums.rows[row == row_of.end() ? row_of.size() : row->second][grid.place(generation)];
    cell = add_times(cell, excess_ns);
  };
  const auto drop = [&](std::size_t column, std::uint64_t count) {
    sums.saved_shares[column] -=
        static_cast<double>(count) / static_cast<double>(grid.part(column).within(settled).size());
  };
  const Sweep sweep{
      .level = grid.level(1),
      .walked_only = true,
      .saved =
          [&](const Record& record) {
            record.each_cause([&](const Cause& cause) {
              if (cause.charged_to_node())
                blame(cause.node, record.generation,
                      multiple_ns(cause.excess_ns(),
                                  std::min<std::uint64_t>(record.stands_for, settled.size())));
            });
          },
      .dropped =
          [&](Span span, const std::string& /*reason*/) {
            for (auto i = grid.place(span.from); i <= grid.place(span.last()); ++i)
              drop(i, span.within(grid.part(i)).size());
          },
      .summary =
          [&](const Summary& summary) {
            for (const NodeTally& tally : summary.tallies.nodes) {
              blame(tally.node, summary.block.first(), tally.blame.excess_ns);
            }
            for (const Cell& cell : summary.cells)
              drop(grid.place(summary.block.first()), cell.dropped);
          }};
  sweep.run(source, settled);
  return sums;
}

}  // namespace

Json heatmap(const Source& source, Range range, std::uint64_t columns, std::uint64_t rows) {
  check_limit(columns, kMaxColumns, "the number of columns");
  check_limit(rows, kMaxHeatRows, "the number of rows");
  Window window = resolve(source, range);
  const Grid grid(window.all, columns);

  Ranking ranking;
  if (!window.settled.empty()) {
    ranking = top_costs({&source, 1}, {.by = By::node,
                                       .range = {window.settled.from, window.settled.last()},
                                       .limit = kMaxNodes});
  }
  if (window.doubt.empty()) window.doubt = ranking.doubt;
  const std::size_t shown = std::min(ranking.items.size(), rows);
  std::unordered_map<NodeId, std::size_t> row_of;
  for (std::size_t i = 0; i < shown; ++i) row_of.emplace(ranking.items[i]["node"].get<NodeId>(), i);

  CausesByColumn causes = sum_causes(source, window.settled, grid, row_of);
  std::vector<HeatRow> lost = causes.rows;
  for (std::size_t i = 0; i < ranking.items.size(); ++i) {
    const Json& row = ranking.items[i];
    const HeatRow& caused = causes.rows[std::min(i, shown)];
    HeatRow& cells = lost[std::min(i, shown)];
    spread_over(cells, row["standing_ns"].get<Nanos>() + row["drift_ns"].get<Nanos>(),
                weights_of(ranking.spells[row["node"].get<NodeId>()], grid, causes.saved_shares));
    spread_over(cells, -row["drift_in_causes_ns"].get<Nanos>(), {caused.begin(), caused.end()});
  }

  Json result = frame(source, window, grid);
  result["columns"] = Json::array();
  result["rows"] = Json::array();
  for (std::size_t i = 0; i < grid.size(); ++i) {
    result["columns"].push_back({{"first", grid.part(i).from}, {"last", grid.part(i).last()}});
  }
  for (std::size_t i = 0; i < shown; ++i) {
    const Json& row = ranking.items[i];
    result["rows"].push_back({{"node", row["node"]},
                              {"host", row["host"]},
                              {"lost_ns", row["lost_ns"]},
                              {"cells", lost[i]}});
  }
  result["others"] = {{"nodes", ranking.items.size() - shown},
                      {"lost_ns", sum_of(lost.back())},
                      {"cells", lost.back()}};
  return result;
}

}  // namespace lastin::query
