#include "query/costs/further_runs.h"

#include <gmock/gmock.h>

namespace lastin::query {
namespace {

constexpr std::size_t kTiledSlices = 5;
constexpr float kStepsInSlice = 50;
constexpr float kTileNs = 2.5e6;

// A node's runs of one op in a step.
struct Tiles {
  int count = 0;
  float tile_ns = kTileNs;
};

// Node 0 has the `own` tiles of each op, and is always on the path. Two more nodes have `peers`.
// Returns its standing excess in each op, as tiles in a step.
std::vector<double> charged_tiles(const std::vector<Tiles>& own, const std::vector<Tiles>& peers,
                                  int workers = 1) {
  std::vector<OpTable> tables(own.size());
  std::vector<Span> spans;
  std::vector<double> work_ns;
  for (std::uint64_t slice = 0; slice < kTiledSlices; ++slice) {
    spans.push_back({Generation{50 * slice}, Generation{50 * slice + 50}});
    for (const std::vector<Tiles>* node : {&own, &peers, &peers}) {
      double& all_ns = work_ns.emplace_back();
      for (std::size_t op = 0; op < own.size(); ++op) {
        const auto [count, tile_ns] = (*node)[op];
        const float runs = kStepsInSlice * static_cast<float>(count);
        const int rounds = node == &own ? (count + workers - 1) / workers : 0;
        const float path_runs = kStepsInSlice * static_cast<float>(rounds);
        tables[op].cells.push_back({.runs = runs,
                                    .work_ns = runs * tile_ns,
                                    .path_runs = path_runs,
                                    .path_ns = path_runs * tile_ns});
        all_ns += runs * tile_ns;
      }
    }
  }
  std::vector<OpTable*> on_path;
  for (std::size_t op = 0; op < own.size(); ++op) {
    if (own[op].count > 0) on_path.push_back(&tables[op]);
  }
  fold_further_runs(on_path, spans, work_ns, [] { return true; });
  std::vector<double> charged;
  for (const OpTable& table : tables) {
    Standing standing;
    judge_op(table, {.spans = spans, .shares = std::vector<double>(kTiledSlices, 1)}, standing);
    double excess_ns = 0;
    for (const StandingExcess& excess : standing.excesses) excess_ns += excess.excess_ns;
    charged.push_back(std::round(100 * excess_ns / kTiledSlices / kStepsInSlice / kTileNs) / 100);
  }
  return charged;
}

TEST(FurtherRuns, CostTheRoundsThatTheWorkersNeedForThem) {
  for (const int workers : {1, 2, 4, 8}) {
    for (const int peers : {1, 2, 4, 8}) {
      for (const int own : {peers, 2 * peers, 4 * peers}) {
        const int rounds = (own + workers - 1) / workers - (peers + workers - 1) / workers;
        EXPECT_THAT(charged_tiles({{own}}, {{peers}}, workers), testing::ElementsAre(rounds))
            << own << " tiles for " << peers << ", on " << workers << " workers";
      }
    }
  }
}

TEST(FurtherRuns, CostOnlyWhatOtherOpsDoNotMakeUpFor) {
  using testing::ElementsAre;
  EXPECT_THAT(charged_tiles({{8, kTileNs / 2}}, {{4}}), ElementsAre(0));
  EXPECT_THAT(charged_tiles({{8}, {0}}, {{4}, {4}}), ElementsAre(0, 0));
  EXPECT_THAT(charged_tiles({{6}, {6}, {2}}, {{4}, {4}, {4}}), ElementsAre(1, 1, 0));
  // Neither its slowness in a third op counts for them, nor an op that it alone runs.
  EXPECT_THAT(charged_tiles({{6}, {1}, {1, 4 * kTileNs}, {3}}, {{3}, {4}, {1}, {0}}),
              ElementsAre(0, 0, 3, 0));
}

}  // namespace
}  // namespace lastin::query
