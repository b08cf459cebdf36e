#include "record/parked_outliers.h"

#include "support/property.h"

namespace lastin {
namespace {

// Paths that fork from each other now and then, each with all that truly lies on it.
struct ForkingPaths {
  struct Path {
    PathSummary summary;
    std::vector<Outlier> all;
  };

  explicit ForkingPaths(std::size_t capacity) : parked(capacity, starts, evictions) {}

  void step(Path& path, Nanos excess) {
    const NodeId node{++count};  // So that none are summed.
    path.summary.end = {path.summary.end.depth + 2, Nanos{count} * kSecond};
    path.all.push_back({{CauseKind::op, node, node, excess}, {}, {}, path.summary.end});
    path.summary.add(path.all.back(), starts, &evictions);
    parked.park(path.summary);
  }

  GenerationStarts starts;
  Evictions evictions{NodeId{0}};
  ParkedOutliers parked;
  std::uint32_t count = 0;
};

Nanos largest_of(const std::vector<Outlier>& outliers, Nanos since_ns) {
  Nanos most_ns = 0;
  for (const Outlier& one : outliers) {
    if (one.end.at_ns > since_ns) most_ns = std::max(most_ns, one.total_excess_ns());
  }
  return most_ns;
}

RC_GTEST_PROP(ParkedOutliers, GiveAPathOnlyItsOwnAndItsLargestOrSayThatTheyCannot, ()) {
  ForkingPaths run(between<std::size_t>(4, 16));
  std::vector<ForkingPaths::Path> paths(between<std::size_t>(1, 3));
  std::vector<ForkingPaths::Path> past;
  const auto any_path = [&]() -> auto& { return paths[between<std::size_t>(0, paths.size() - 1)]; };
  for (int i = 0; i < 120; ++i) {
    if (run.starts.size() < 7 && one_in(15)) run.starts.insert(Nanos{run.count} * kSecond);
    if (one_in(10)) any_path() = any_path();
    ForkingPaths::Path& path = any_path();
    // Further apart than what thinning takes for alike.
    run.step(path, kMilli << between(0, 12));
    past.push_back(path);
  }
  run.starts.insert(-1);
  for (const auto& [summary, all] : past) {
    for (const Nanos start_ns : run.starts) {
      PathSummary whole = summary;
      whole.recall(run.evictions, start_ns);
      run.parked.unpark(whole, start_ns);
      for (const Outlier& one : whole.outliers())
        RC_ASSERT(std::ranges::count(all, one.what, &Outlier::what) == 1);
      RC_ASSERT(std::max(largest_of(whole.outliers(), start_ns), whole.lost_after_ns(start_ns)) >=
                largest_of(all, start_ns));
    }
  }
}

TEST(ParkedOutliers, KeepAnOldCauseThroughAnyAmountOfLesserNoise) {
  ForkingPaths run(16);
  ForkingPaths::Path path;
  run.step(path, kSecond);
  run.starts.insert(path.summary.end.at_ns);
  run.step(path, 50 * kMilli);
  run.step(path, kMilli);
  PathSummary old = path.summary;
  EXPECT_FALSE(old.has_outliers());
  for (int i = 0; i < 2'000; ++i) run.step(path, (1 + i % 7) * kMilli);
  run.parked.unpark(old, *run.starts.begin());
  EXPECT_EQ(largest_of(old.outliers(), *run.starts.begin()), 50 * kMilli);
  EXPECT_EQ(old.lost_after_ns(*run.starts.begin()), 0);
}

}  // namespace
}  // namespace lastin
