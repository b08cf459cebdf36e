#include "query/further_runs.h"

#include <gmock/gmock.h>

namespace lastin::query {
namespace {

constexpr std::size_t kTiledSlices = 5;
constexpr float kStepsInSlice = 50;
constexpr float kTileNs = 2.5e6;

struct TiledNode {
  int tiles = 4;  // In a step.
  float tile_ns = kTileNs;
  float other_ns = 0;  // Its work in other ops in a step.
};

// Node 0 is always on the path. Returns its standing excess in a step.
double charged_in_step_ns(const std::vector<TiledNode>& nodes, int workers) {
  OpTable table{.op = Label("tile")};
  std::vector<Span> spans;
  std::vector<double> work_ns;
  for (std::uint64_t slice = 0; slice < kTiledSlices; ++slice) {
    spans.push_back({Generation{50 * slice}, Generation{50 * slice + 50}});
    for (const TiledNode& node : nodes) {
      const float runs = kStepsInSlice * static_cast<float>(node.tiles);
      const int rounds = &node == nodes.data() ? (node.tiles + workers - 1) / workers : 0;
      const float path_runs = kStepsInSlice * static_cast<float>(rounds);
      table.cells.push_back({.runs = runs,
                             .work_ns = runs * node.tile_ns,
                             .path_runs = path_runs,
                             .path_ns = path_runs * node.tile_ns});
      work_ns.push_back(runs * node.tile_ns + kStepsInSlice * node.other_ns);
    }
  }
  fold_further_runs(table, spans, work_ns);
  Standing standing;
  judge_op(table, {.spans = spans, .shares = std::vector<double>(kTiledSlices, 1)}, standing);
  double charged_ns = 0;
  for (const StandingExcess& excess : standing.excesses) charged_ns += excess.excess_ns;
  return charged_ns / kTiledSlices / kStepsInSlice;
}

TEST(FurtherRuns, CostTheRoundsThatTheWorkersNeedForThem) {
  for (const int workers : {1, 2, 4, 8}) {
    for (const int peers_tiles : {1, 2, 4, 8}) {
      for (const int tiles : {peers_tiles, 2 * peers_tiles, 4 * peers_tiles}) {
        const int rounds = (tiles + workers - 1) / workers - (peers_tiles + workers - 1) / workers;
        EXPECT_NEAR(charged_in_step_ns({{tiles}, {peers_tiles}, {peers_tiles}}, workers),
                    kTileNs * static_cast<float>(rounds), 1e3)
            << tiles << " tiles for " << peers_tiles << ", on " << workers << " workers";
      }
    }
  }
}

TEST(FurtherRuns, CostNothingIfTheNodeIsNoBusier) {
  EXPECT_EQ(charged_in_step_ns({{8, kTileNs / 2}, {}, {}}, 1), 0);
  const TiledNode mixed{4, kTileNs, 4 * kTileNs};
  EXPECT_EQ(charged_in_step_ns({{8}, mixed, mixed}, 1), 0);
}

}  // namespace
}  // namespace lastin::query
