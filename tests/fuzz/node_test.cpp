// Whatever a holder of the key sends, a node must not crash, spin or swell. Only the application's
// lane may fail the run.
// For a long search, in a build with sanitizers: LASTIN_FUZZ_SEEDS=FIRST-LAST fuzz_test
#include <gtest/gtest.h>

#include "search.h"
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

TEST(SmallRun, LeftAloneARunThatHoldsAnOpEndsCleanly) {
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    Meddler idle(seed, std::nullopt, 0);
    EXPECT_TRUE(run_small(seed, Twist::held_op, idle).clean) << "seed " << seed;
  }
}

TEST(SmallRun, AProfilersMessageThatDoesNotDecodeStopsOnlyTheRecording) {
  using enum MessageType;
  for (const MessageType type : {routed, tie_overflow, walk, fragment, name_query, name, samples}) {
    std::size_t stopped = 0;
    for (std::uint64_t seed = 0; seed < 12; ++seed) {
      Meddler idle(seed, std::nullopt, 0);
      const RunResult healthy = run_small(seed, Twist::none, idle);
      Meddler meddler(seed, type, 0.5);
      meddler.only_garble();
      const RunResult result = run_small(seed, Twist::none, meddler);
      SCOPED_TRACE(testing::Message() << "type " << int{raw(type)} << ", seed " << seed);
      EXPECT_TRUE(result.clean);
      EXPECT_EQ(result.records + result.dropped, healthy.records + healthy.dropped);
      EXPECT_EQ(result.warnings, meddler.damaged() > 0 ? 1 : 0);
      stopped += result.warnings;
    }
    EXPECT_GT(stopped, 0) << "type " << int{raw(type)};
  }
}

Twist twist_for(std::optional<MessageType> type) {
  using enum MessageType;
  if (type == credit) return Twist::large_mail;
  if (type == standstill) return Twist::held_op;
  if (type == departures) return Twist::idle_node;
  if (type == failure) return Twist::failed_op;
  if (type == stop_recording) return Twist::failed_sink;
  if (type == pause_question || type == pause_answer) return Twist::slow_link;
  if (type == arrival_question || type == arrival_answer) return Twist::burst;
  return Twist::none;
}

class Fuzz : public testing::TestWithParam<std::optional<MessageType>> {};

TEST_P(Fuzz, DamageIsSurvived) {
  const auto [first, last] = fuzz_seeds();
  const Twist twist = twist_for(GetParam());
  std::size_t damaged = 0;
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    Meddler meddler(seed, GetParam(), std::array{0.02, 0.1, 0.5}[seed % 3]);
    try {
      const RunResult result = run_small(seed, twist, meddler);
      ASSERT_LT(result.peak_bytes, kMaxHeapBytes) << "seed " << seed;
      ASSERT_FALSE(result.failed && GetParam() && lane_of(*GetParam()) == Lane::profiler)
          << "seed " << seed;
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

// Agents alone send `adapter`, and the C API `root_clock`. Both have tests of their own.
std::vector<std::optional<MessageType>> every_type() {
  std::vector<std::optional<MessageType>> types;
  for (std::uint8_t type = 0; type <= raw(MessageType::silent); ++type) {
    constexpr std::array kUnused{MessageType::adapter, MessageType::root_clock};
    if (std::ranges::count(kUnused, MessageType{type}) == 0) types.emplace_back(MessageType{type});
  }
  return types;
}

INSTANTIATE_TEST_SUITE_P(Messages, Fuzz, testing::ValuesIn(every_type()));

}  // namespace
}  // namespace lastin
