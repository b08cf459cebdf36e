#include "blame/log_histogram.h"

#include <cmath>
#include <random>

#include "support/property.h"

namespace lastin {
namespace {

static_assert(std::is_trivially_copyable_v<LogHistogram> && sizeof(LogHistogram) == 260);

LogHistogram through_the_wire(const LogHistogram& histogram) {
  ByteWriter out;
  histogram.encode(out);
  ByteReader in(out.view());
  return LogHistogram::decode(in);
}

// Jitter of any width round any median, with up to a fifth of the runs up to 1,000 times as long.
RC_GTEST_PROP(LogHistogram, TellsJitterFromDelaysHoweverItIsMerged, (std::uint32_t seed)) {
  std::mt19937 random(seed);
  std::uniform_real_distribution<double> unit;
  const double least_ns = std::pow(10, 3 + 8 * unit(random));
  const double jitter_ns = least_ns * std::pow(10, -3 * unit(random));
  const double outliers = 0.2 * unit(random);
  std::vector<LogHistogram> parts(between<std::size_t>(1, 100));
  std::vector<Nanos> all_ns(2'000);
  for (Nanos& ns : all_ns) {
    const double factor = unit(random) < outliers ? std::pow(1'000, unit(random)) : 1;
    ns = static_cast<Nanos>((least_ns + jitter_ns * unit(random)) * factor);
    parts[random() % parts.size()].add(ns);
  }
  LogHistogram whole;
  for (const LogHistogram& part : parts) whole.merge(through_the_wire(part));

  RC_ASSERT(whole.runs() == all_ns.size());
  std::ranges::sort(all_ns);
  const Baseline baseline = whole.baseline();
  const auto error_ns = static_cast<double>(std::abs(baseline.median_ns - all_ns[1'000]));
  RC_ASSERT(error_ns <= least_ns / 250 + jitter_ns / 4);
  RC_ASSERT(!baseline.unusual(static_cast<Nanos>(least_ns + jitter_ns)));
  RC_ASSERT(baseline.unusual(static_cast<Nanos>(1.05 * least_ns + 6 * jitter_ns) + 20 * kMicro));
}

TEST(LogHistogram, FollowsALastingChangeAsItAges) {
  std::mt19937 random;
  LogHistogram histogram;
  const auto run = [&](int periods, Nanos least_ns) {
    for (; periods > 0; --periods) {
      histogram.halve();
      for (int i = 0; i < 1'000; ++i) histogram.add(least_ns + random() % (least_ns / 2));
    }
  };
  run(20, 8 * kMilli);
  EXPECT_NEAR(histogram.median_ns(), 10 * kMilli, 200 * kMicro);
  run(6, 12 * kMilli);
  EXPECT_NEAR(histogram.median_ns(), 15 * kMilli, 400 * kMicro);
  EXPECT_NEAR(histogram.runs(), 2'000, 1);
}

TEST(LogHistogram, TakesTheQuickHalfOfAnEvenSplitAndKeepsToThat) {
  LogHistogram histogram;
  histogram.add(5 * kMilli, 45);
  histogram.add(6 * kMilli, 55);
  const Baseline split = histogram.baseline();
  EXPECT_EQ(split.median_ns, 5 * kMilli);
  histogram.add(6 * kMilli, 30);
  EXPECT_EQ(histogram.baseline(split).median_ns, 5 * kMilli);
  EXPECT_EQ(histogram.baseline().median_ns, 6 * kMilli);
}

TEST(LogHistogram, TakesAnyDurationAndRefusesNonsenseFromAPeer) {
  LogHistogram histogram;
  EXPECT_EQ(histogram.baseline().median_ns, 0);
  histogram.add(-5, 2);
  histogram.add(std::numeric_limits<Nanos>::max());
  EXPECT_EQ(through_the_wire(histogram).median_ns(), 0);
  EXPECT_GT(through_the_wire(histogram).quantile_ns(1), 1'000'000 * kSecond);
  for (const std::string_view bytes : {"\x20", "\x01\xff\xff\xff\xff\x07\x01", "\x02\x01\x01"}) {
    ByteReader in(bytes);
    EXPECT_THROW(LogHistogram::decode(in), Malformed);
  }
}

}  // namespace
}  // namespace lastin
