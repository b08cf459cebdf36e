#include "agent/timelines/ranks.h"

#include <gtest/gtest.h>

#include "agent/one_rank.h"
#include "sim/random.h"

namespace lastin::agent {
namespace {

constexpr int kOtherCore = 5;
constexpr std::uint64_t kLostAt = 10 * kMilli;

TEST(OwnTime, TurnsOnOtherCoresOrAtOtherTimesDoNotExcuseAHog) {
  OneRank host;
  host.lose(kLostAt, 3 * kMilli);
  host.run(kLostAt, 4 * kMilli, kOtherCore);
  host.run(kLostAt - 4 * kMilli, 4 * kMilli, kRanksCore);
  host.run(kLostAt + 3 * kMilli, 4 * kMilli, kRanksCore);
  EXPECT_EQ(host.ours_ms(), 0);
}

TEST(OwnTime, AgentsThatAllRanOnOneRanksCoreTookItsTime) {
  OneRank host;
  host.lose(kLostAt, 8 * kMilli);
  // The switches between them are in no turn.
  for (std::uint64_t i = 0; i < 8; ++i) host.run(kLostAt + i * kMilli, 900 * kMicro, kRanksCore);
  EXPECT_EQ(host.ours_ms(), 8);
}

TEST(OwnTime, AHogInsideATurnKeepsItsPart) {
  OneRank host;
  host.lose(kLostAt, 4 * kMilli);
  host.turns = {{kLostAt, kLostAt + 4 * kMilli, kMilli, kRanksCore, kRanksCore}};
  EXPECT_EQ(host.ours_ms(), 1);
  EXPECT_EQ(host.ranks.all().front().lanes().front().lost({}, {kSecond}).runnable_ns, 3 * kMilli);
}

// Each loss must have held 1 ms of it, and either may have held the third.
TEST(OwnTime, ALongTurnIsSpentOnlyOnce) {
  OneRank host;
  host.lose(kLostAt, 2 * kMilli);
  host.lose(kLostAt + 5 * kMilli, 2 * kMilli);
  host.turns = {{kLostAt, kLostAt + 7 * kMilli, 3 * kMilli, kRanksCore, kRanksCore}};
  EXPECT_EQ(host.ours_ms(), 2);
}

TEST(OwnTime, ATurnIsNotSpentAgainOnALossThatIsReadLater) {
  OneRank host;
  host.lose(kLostAt, 4 * kMilli);
  host.turns = {{kLostAt, Turn::kUnfinished, 4 * kMilli, kRanksCore, kRanksCore}};
  host.now = kLostAt + 4 * kMilli;
  EXPECT_EQ(host.ours_ms(), 4);
  host.lose(kLostAt + 5 * kMilli, 4 * kMilli);
  host.now = kLostAt + 9 * kMilli;
  EXPECT_EQ(host.ours_ms(), 4);
}

TEST(OwnTime, ATurnInWhichTheRankSleptDoesNotExcuseAHog) {
  OneRank host;
  host.lose(kLostAt, 4 * kMilli, timeline::tag_of_core(kRanksCore), timeline::MarkKind::blocked);
  host.lose(kLostAt + 5 * kMilli, 4 * kMilli);
  host.turns = {{kLostAt, kLostAt + 9 * kMilli, 4 * kMilli, kRanksCore, kRanksCore}};
  EXPECT_EQ(host.ours_ms(), 0);
}

// Every other slice of the core is the rank's. Up to three of lastin's threads have the rest, in
// turns of many slices, as when the agent reads a library's symbols. So may a hog.
void share_a_core(std::uint64_t seed, bool with_hog) {
  struct Slice {
    RunTime from, to;
    bool hogs;
  };
  sim::Random random(seed);
  OneRank host;
  std::vector<Slice> slices;
  std::vector<std::optional<std::size_t>> turn_of(1 + seed % 3);
  Nanos at = kLostAt;
  for (int i = 0; i < 40; ++i, at += kMilli + random.up_to(3 * kMilli)) {
    const Nanos from = std::exchange(at, at + 2 * kMilli + random.up_to(2 * kMilli));
    host.lose(from, at - from);
    slices.push_back({{from}, {at}, with_hog && random.chance(10)});
    if (slices.back().hogs) continue;
    std::optional<std::size_t>& turn = turn_of[random.up_to(kMilli) % turn_of.size()];
    if (!turn || random.chance(seed % 2 == 0 ? 0 : 30)) {
      turn = host.turns.size();
      host.run(from, 0, kRanksCore);
    }
    host.turns[*turn].to_ticks = at;
    host.turns[*turn].cpu_ns += at - from - random.up_to(30 * kMicro);
  }
  host.ranks.refresh();
  for (const auto& [from, to, hogs] : slices) {
    const Nanos ours_ns = host.ranks.all().front().lanes().front().lost(from, to).ours_ns;
    EXPECT_TRUE(hogs ? 2 * ours_ns < to - from : with_hog || 2 * ours_ns > to - from)
        << "seed " << seed << ": " << ours_ns << " of " << to - from << " ns at " << from.ns;
  }
}

TEST(OwnTime, AHogKeepsItsSlicesAmongThoseOfLongTurns) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) share_a_core(seed, true);
}

TEST(OwnTime, AllSlicesOfLongTurnsAreLastinsIfNobodyElseRan) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) share_a_core(seed, false);
}

TEST(OwnTime, ATurnDoesNotExcuseTheLossOfAnUnknownCore) {
  OneRank host;
  host.lose(kLostAt, 3 * kMilli, timeline::CoreTag::unknown);
  host.run(kLostAt, 3 * kMilli, kOtherCore);
  EXPECT_EQ(host.ours_ms(), 0);
}

TEST(OwnTime, TimeThatIsInNoTurnExcusesTheLeastLossesFirst) {
  OneRank host;
  host.lose(kLostAt, 600 * kMicro);
  host.lose(kLostAt + 5 * kMilli, 400 * kMicro);
  host.cpu_ns = 700 * kMicro;
  EXPECT_EQ(host.ours_ns(), 400 * kMicro);
}

TEST(OwnTime, ATurnThatMovedExcusesALossThatIsNoSlice) {
  OneRank host;
  host.lose(kLostAt, 600 * kMicro);
  host.turns = {{kLostAt, kLostAt + kMilli, kMilli, kRanksCore, kOtherCore}};
  EXPECT_EQ(host.ours_ns(), 600 * kMicro);
}

// A collector serves readers meanwhile, on threads that keep no log and in turns that move.
TEST(OwnTime, HoweverBusyLastinIsElsewhereAHogKeepsItsSlices) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    sim::Random random(seed);
    OneRank host;
    for (std::uint64_t at = kLostAt; at < 20 * kLostAt; at += kLostAt) {
      host.lose(at, kMilli + random.up_to(3 * kMilli));
      if (seed % 2 == 0) {
        host.cpu_ns += random.up_to(8 * kMilli);
        continue;
      }
      host.run(at - random.up_to(kMilli), random.up_to(8 * kMilli), kOtherCore);
      (random.chance(50) ? host.turns.back().first_core : host.turns.back().last_core) = kRanksCore;
    }
    EXPECT_EQ(host.ours_ns(), 0) << seed;
  }
}

}  // namespace
}  // namespace lastin::agent
