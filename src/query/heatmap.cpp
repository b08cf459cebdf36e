#include <algorithm>
#include <numeric>
#include <unordered_map>

#include "query/grid.h"
#include "query/overview.h"

namespace lastin::query {

Json heatmap(const Source& source, Range range, std::uint64_t columns, std::uint64_t rows) {
  check_limit(columns, kMaxColumns, "the number of columns");
  check_limit(rows, kMaxHeatRows, "the number of rows");
  const Window window = resolve(source, range);
  const Grid grid(window.all, columns);

  std::vector<NodeTally> worst =
      sum_span(source, window.settled, Detail::without_chains).tallies.nodes;
  std::ranges::stable_sort(worst, std::greater(), [](const auto& t) { return t.blame.excess_ns; });
  const std::size_t blamed = worst.size();
  worst.resize(std::min(blamed, rows));
  std::unordered_map<NodeId, std::size_t> row_of;
  for (const NodeTally& tally : worst) row_of.emplace(tally.node, row_of.size());

  // The last row is for all the others.
  std::vector<std::vector<Nanos>> lost(worst.size() + 1, std::vector<Nanos>(grid.size()));
  const auto blame = [&](NodeId node, Generation generation, Nanos excess_ns) {
    const auto row = row_of.find(node);
    Nanos& cell = lost[row == row_of.end() ? worst.size() : row->second][grid.place(generation)];
    cell = add_times(cell, excess_ns);
  };
  const Sweep sweep{.level = grid.level(1),
                    .walked_only = true,
                    .saved =
                        [&](const Record& record) {
                          record.each_cause([&](const Cause& cause) {
                            if (cause.charged_to_node())
                              blame(cause.node, record.generation, cause.excess_ns());
                          });
                        },
                    .summary =
                        [&](const Summary& summary) {
                          for (const NodeTally& tally : summary.tallies.nodes) {
                            blame(tally.node, summary.block.first(), tally.blame.excess_ns);
                          }
                        }};
  sweep.run(source, window.settled);

  Json result = frame(source, window, grid);
  result["columns"] = Json::array();
  result["rows"] = Json::array();
  for (std::size_t i = 0; i < grid.size(); ++i) {
    result["columns"].push_back({{"first", grid.part(i).from}, {"last", grid.part(i).last()}});
  }
  for (std::size_t i = 0; i < worst.size(); ++i) {
    result["rows"].push_back({{"node", worst[i].node},
                              {"host", text_or_null(source.host_of(worst[i].node))},
                              {"lost_ns", worst[i].blame.excess_ns},
                              {"cells", lost[i]}});
  }
  result["others"] = {
      {"nodes", blamed - worst.size()},
      {"lost_ns", std::accumulate(lost.back().begin(), lost.back().end(), Nanos{0}, add_times)},
      {"cells", lost.back()}};
  return result;
}

}  // namespace lastin::query
