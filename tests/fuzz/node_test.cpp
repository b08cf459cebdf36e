// Whatever a holder of the key sends, a node may fail the run, but must not crash, spin or swell.
// For a long search, in a build with sanitizers: LASTIN_FUZZ_SEEDS=FIRST-LAST fuzz_test
#include <gtest/gtest.h>

#include <cinttypes>
#include <cstdlib>

#include "small_run.h"

namespace lastin {
namespace {

constexpr std::size_t kMaxHeapBytes = std::size_t{32} << 20;

TEST(SmallRun, LeftAloneTheRunEndsCleanly) {
  std::size_t records = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Meddler idle(seed, std::nullopt, 0);
    const RunResult result = run_small(seed, seed == 0 ? Twist::large_mail : Twist::none, idle);
    EXPECT_TRUE(result.clean) << "seed " << seed;
    records += result.records;
  }
  EXPECT_GT(records, 400);
}

class Fuzz : public testing::TestWithParam<std::optional<MessageType>> {};

TEST_P(Fuzz, DamageIsSurvived) {
  std::uint64_t first = 0;
  std::uint64_t last = 39;
  if (const char* seeds = std::getenv("LASTIN_FUZZ_SEEDS")) {
    ASSERT_EQ(std::sscanf(seeds, "%" SCNu64 "-%" SCNu64, &first, &last), 2);
  }
  const Twist twist = GetParam() == MessageType::credit    ? Twist::large_mail
                      : GetParam() == MessageType::failure ? Twist::failed_op
                                                           : Twist::none;
  std::size_t damaged = 0;
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    Meddler meddler(seed, GetParam(), std::array{0.02, 0.1, 0.5}[seed % 3]);
    try {
      const RunResult result = run_small(seed, twist, meddler);
      ASSERT_LT(result.peak_bytes, kMaxHeapBytes) << "seed " << seed;
    } catch (const std::exception& error) {
      FAIL() << "seed " << seed << ": " << error.what();
    }
    damaged += meddler.damaged();
  }
  if (last - first > 30) {
    EXPECT_GT(damaged, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Datagrams, Fuzz, testing::Values(std::nullopt));
using enum MessageType;
INSTANTIATE_TEST_SUITE_P(Messages, Fuzz,
                         testing::Values(ready, start, census, tally, stop, failure, mail, credit,
                                         join, subscribe, arrive, trigger, routed, crowd, walk,
                                         fragment, name_query, name, samples, figures, waiting,
                                         silent));

}  // namespace
}  // namespace lastin
