#include "agent/timelines/ranks.h"

#include <gtest/gtest.h>

#include "mpi_sim/segments.h"
#include "sim/random.h"
#include "support/fake_post.h"

namespace lastin::agent {
namespace {

constexpr int kRanksCore = 2;
constexpr int kOtherCore = 5;
constexpr std::uint64_t kLostAt = 10 * kMilli;

// An agent with one rank. A tick is a nanosecond.
struct OneRank final : HostView {
  Reading read_clocks() override { return {kSecond, {kSecond}}; }
  Nanos own_cpu_ns() override { return cpu_ns; }
  std::vector<Turn> own_turns(std::uint64_t /*from_ticks*/, std::uint64_t /*to_ticks*/) override {
    return turns;
  }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress&) override {
    throw std::logic_error("there are no sites");
  }

  void lose(std::uint64_t from, std::uint64_t ticks,
            timeline::CoreTag core = timeline::tag_of_core(kRanksCore)) {
    memory[0].lanes_used = 1;
    memory[0].lanes[0].marks.push(
        {from + ticks, from, ticks, timeline::kOtherOps, timeline::MarkKind::preempted, core, 1});
  }
  void run(std::uint64_t from, Nanos length_ns, int core) {
    turns.push_back({from, from + length_ns, length_ns, core, core});
  }
  // How much of the losses is put on lastin.
  Nanos ours_ns() {
    ranks.refresh();
    return ranks.all().front().lanes().front().lost({}, {kSecond}).ours_ns;
  }
  Nanos ours_ms() { return (ours_ns() + kMilli / 2) / kMilli; }

  Nanos cpu_ns = 0;
  std::vector<Turn> turns;
  mpi_sim::Segments memory{1};
  Tree world{{{NodeId{0}, NodeId{0}}}};
  Sorting sorting;
  FakePost post{NodeId{0}, sorting};
  Typicals typicals{world, post};
  OpKinds kinds{*this, typicals};
  Placement placement{std::make_shared<std::vector<NodeId>>(1), NodeId{0}, 0};
  RunClock clock{{0, {0}}, true};
  Ranks ranks{{{NodeId{0}, &memory[0]}}, *this, clock, kinds, placement};
};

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

TEST(OwnTime, ALongTurnIsSpentOnlyOnce) {
  OneRank host;
  host.lose(kLostAt, 2 * kMilli);
  host.lose(kLostAt + 5 * kMilli, 2 * kMilli);
  host.turns = {{kLostAt, Turn::kUnfinished, 2 * kMilli, kRanksCore, kRanksCore}};
  EXPECT_EQ(host.ours_ms(), 2);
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
