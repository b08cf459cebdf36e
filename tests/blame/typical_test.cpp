#include "blame/typical.h"

#include <random>

#include "support/fake_post.h"
#include "support/property.h"

namespace lastin {
namespace {

TEST(Typicals, NeedTwentyRunsAndFollowALastingChange) {
  const Tree world = tree_of(1, 2);
  Sorting sorting;
  FakePost post(NodeId{0}, sorting);
  Typicals root(world, post);
  Series& series = root.series(1);
  const auto median_after = [&](int reports, Nanos duration_ns, int runs) {
    for (; reports > 0; --reports) {
      for (int run = 0; run < runs; ++run) root.add(series, duration_ns);
      root.on_timer(sorting.now = root.next_timer());
    }
    return series.baseline().value_or(Baseline{-1}).median_ns;
  };
  EXPECT_EQ(median_after(1, 100, 19), -1);
  EXPECT_EQ(median_after(1, 9'000, 1), 100);
  EXPECT_EQ(median_after(200, 100, 1'000), 100);
  EXPECT_EQ(median_after(5, 500, 1'000), 100);
  EXPECT_EQ(median_after(60, 500, 1'000), 500);
}

TEST(Typicals, TakeOnNoNewSeriesOfOthersPastTheLimitAndStillServeTheOld) {
  const Tree world = tree_of(2, 2);
  Sorting sorting;
  FakePost post(NodeId{0}, sorting);
  Typicals root(world, post);
  for (std::uint64_t id = 0; id < Typicals::kMaxSeries; ++id) root.series(id);
  LogHistogram runs;
  runs.add(500, 100);
  ByteWriter out;
  for (const std::uint64_t id : {Typicals::kMaxSeries, std::size_t{7}}) {
    out.fixed(id);
    runs.encode(out);
    Runners{1, 1}.encode(out);
  }
  ByteReader in(out.view());
  root.on_samples(in);
  root.on_timer(sorting.now + kSecond);
  EXPECT_EQ(root.series(7).baseline().value_or(Baseline{}).median_ns, 500);
  EXPECT_FALSE(root.series(Typicals::kMaxSeries).baseline());
}

// Whatever the node does in one call, the ops and messages that come meanwhile have to wait for.
TEST(Typicals, ReportThousandsOfSeriesAFewAtATime) {
  constexpr std::uint64_t kSeries = 6'000;
  const Tree world = tree_of(1, 2);
  Sorting sorting;
  FakePost post(NodeId{0}, sorting);
  Typicals root(world, post);
  std::vector<const Series*> all;
  for (std::uint64_t id = 0; id < kSeries; ++id) {
    all.push_back(&root.series(id));
    for (std::uint64_t run = 0; run < LogHistogram::kMinRuns; ++run) root.add(root.series(id), 500);
  }
  sorting.now = root.next_timer();
  std::ptrdiff_t known = 0;
  while (root.next_timer() <= sorting.now) {
    root.on_timer(sorting.now);
    const auto now_known = std::ranges::count_if(all, [](auto* one) { return !!one->baseline(); });
    ASSERT_LE(now_known - std::exchange(known, now_known), 16);
  }
  EXPECT_EQ(known, kSeries);
  EXPECT_EQ(root.next_timer(), LocalTime::never());
}

// A model has a few calls that are too rare for a baseline, and thousands that have one.
TEST(Typicals, ASeriesWithNoBaselineDoesNotHurryTheOthers) {
  const Tree world = tree_of(1, 2);
  Sorting sorting;
  FakePost post(NodeId{0}, sorting);
  Typicals root(world, post);
  Series& known = root.series(1);
  Series& fresh = root.series(2);
  const auto run = [&](Series& series, Nanos duration_ns, std::uint64_t runs) {
    while (runs-- > 0) root.add(series, duration_ns);
  };
  const auto report = [&] { root.on_timer(sorting.now = root.next_timer()); };
  run(known, 500, LogHistogram::kMinRuns);
  report();

  const LocalTime later = sorting.now = sorting.now + 10 * kSecond;
  run(known, 900, 100);
  run(fresh, 700, LogHistogram::kMinRuns);
  report();
  EXPECT_EQ(sorting.now - later, 10 * kMilli);
  EXPECT_EQ(fresh.baseline().value().median_ns, 700);
  EXPECT_EQ(known.baseline().value().median_ns, 500);
  report();
  EXPECT_EQ(sorting.now - later, 2 * kSecond);
  EXPECT_EQ(known.baseline().value().median_ns, 900);
}

// Each node runs one op 40 times a second.
class ManyRunners : public testing::Test {
 protected:
  static constexpr std::uint32_t kNodes = 256;

  ManyRunners() {
    for (std::uint32_t node = 0; node < kNodes; ++node) {
      gauges_.emplace_back(
          all_.emplace_back(world_, posts_.emplace_back(NodeId{node}, sorting_)).series(1));
    }
  }
  // Returns how many runs the leaves said that they had, and how many of them they noted.
  std::pair<double, double> run(int seconds, Nanos least_ns, std::uint32_t runners = kNodes) {
    std::pair<double, double> runs;
    for (int step = 0; step < 40 * seconds; ++step, sorting_.now = sorting_.now + 25 * kMilli) {
      for (std::uint32_t node = 0; node < kNodes; ++node) {
        const Nanos duration_ns = least_ns + static_cast<Nanos>(jitter_() % least_ns);
        if (node >= kNodes - runners) all_[node].add(gauges_[node], duration_ns);
        all_[node].on_timer(sorting_.now);
      }
      while (!sorting_.letters.empty()) {
        const Sorting::Letter letter = sorting_.take();
        ByteReader in = letter.body();
        if (letter.type() == MessageType::samples && world_.children(letter.from).empty()) {
          ByteReader report = in;
          report.fixed<std::uint64_t>();
          runs.second += static_cast<double>(ByteReader(report).varint());
          runs.first += static_cast<double>(LogHistogram::decode(report).runs());
        }
        Typicals& to = all_[raw(letter.to)];
        letter.type() == MessageType::samples ? to.on_samples(in) : to.on_figures(in);
      }
    }
    return runs;
  }
  Nanos median_ns() { return all_.back().baseline(gauges_.back()).value().median_ns; }

 private:
  Tree world_ = tree_of(kNodes, kNodes);
  Sorting sorting_;
  std::deque<FakePost> posts_;
  std::deque<Typicals> all_;
  std::deque<Gauge> gauges_;
  std::mt19937 jitter_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is to repeat
};

TEST_F(ManyRunners, NoteFewRunsThatWeighAsMuchAsAllAndStillFollowAChange) {
  run(6, kMilli);
  const auto [said, noted] = run(20, kMilli);
  EXPECT_NEAR(said / (20 * 40 * (kNodes - 1)), 1, 0.05);
  EXPECT_LT(noted, said / 30);
  EXPECT_NEAR(median_ns(), 1.5 * kMilli, 0.1 * kMilli);
  run(8, 20 * kMilli);
  EXPECT_NEAR(median_ns(), 30.0 * kMilli, 2.0 * kMilli);
}

TEST_F(ManyRunners, NoteEveryRunAgainOnceFewAreLeft) {
  run(6, kMilli);
  run(10, kMilli, 2);
  const auto [said, noted] = run(20, kMilli, 2);
  EXPECT_NEAR(said, 20 * 40 * 2, 200);
  EXPECT_GT(noted, said / 4);  // Like runs share a bucket.
}

// Any one node, the root and inner ones included, is always slow.
RC_GTEST_PROP(Typicals, TellEveryNodeWithinASecondWhatIsJitterAndWhatIsNot, (std::uint32_t seed)) {
  const auto nodes = between<std::uint32_t>(8, 40);
  const auto slow = between<std::uint32_t>(0, nodes - 1);
  const Tree world = tree_of(nodes, between<std::uint32_t>(2, 8));
  Sorting sorting;
  std::deque<FakePost> posts;
  std::deque<Typicals> all;
  for (std::uint32_t node = 0; node < nodes; ++node) {
    all.emplace_back(world, posts.emplace_back(NodeId{node}, sorting));
  }
  std::mt19937 jitter(seed);
  for (int tick = 0; tick < 200; ++tick, sorting.now = sorting.now + 5 * kMilli) {
    for (std::uint32_t node = 0; node < nodes; ++node) {
      const Nanos duration_ns = (node == slow ? 14 : 8) * kMilli + jitter() % (400 * kMicro);
      if (tick % 5 == 0) all[node].add(all[node].series(1), duration_ns);
      all[node].on_timer(sorting.now);
    }
    while (!sorting.letters.empty()) {
      const Sorting::Letter letter = sorting.take();
      ByteReader in = letter.body();
      Typicals& to = all[raw(letter.to)];
      letter.type() == MessageType::samples ? to.on_samples(in) : to.on_figures(in);
    }
  }
  for (Typicals& typicals : all) {
    const std::optional<Baseline>& baseline = typicals.series(1).baseline();
    RC_ASSERT(baseline.has_value());
    RC_ASSERT(!baseline->unusual(8'400 * kMicro));
    RC_ASSERT(baseline->unusual(14 * kMilli));
    RC_ASSERT(!typicals.series(2).baseline());
  }
}

}  // namespace
}  // namespace lastin
