#include "timeline/lane_writer.h"

#include <gtest/gtest.h>

#include <map>

#include "mpi_sim/segments.h"

namespace lastin::timeline {
namespace {

constexpr std::uint64_t kTicksPerUs = 1'000;

struct Machine {
  std::uint64_t ticks = 1'000'000;
  std::int64_t cpu_ns = 0;
  std::int64_t queued_ns = 0;
  std::int64_t sleeps = 0;
  std::int64_t turns = 0;
  int system_calls = 0;
  std::uint64_t stop_in_switches_ticks = 0;  // Once.
  CoreTag core = tag_of_core(0);
};

struct CountingSystem {
  [[nodiscard]] std::uint64_t ticks() const { return machine->ticks; }
  static std::uint64_t ticks_per_ms() { return 1'000 * kTicksPerUs; }
  [[nodiscard]] std::int64_t cpu_ns() const { return ++machine->system_calls, machine->cpu_ns; }
  [[nodiscard]] Switches switches() const {
    ++machine->system_calls;
    const Switches switches{machine->sleeps, machine->turns, machine->core};
    if (machine->stop_in_switches_ticks > 0) ++machine->sleeps;
    machine->ticks += std::exchange(machine->stop_in_switches_ticks, 0);
    return switches;
  }
  [[nodiscard]] std::int64_t queued_ns() const {
    return ++machine->system_calls, machine->queued_ns;
  }
  static void wake_agent() {}

  Machine* machine;
};

class LaneWriterTest : public testing::Test {
 protected:
  LaneWriterTest() { writer.start(); }

  void spend(std::uint64_t ran_us, std::uint64_t lost_us = 0) {
    machine.ticks += (ran_us + lost_us) * kTicksPerUs;
    machine.cpu_ns += static_cast<std::int64_t>(1'000 * ran_us);
  }
  void iterate(int times, std::uint64_t work_us, std::uint64_t lost_us = 0) {
    for (int i = 0; i < times; ++i) {
      spend(work_us, lost_us);
      writer.enter(kOtherOps, {});
      spend(3);
      std::ignore = writer.returned();
      writer.leave();
    }
  }

  mpi_sim::Segments memory{1};
  Machine machine;
  LaneWriter<CountingSystem> writer{memory[0], memory[0].lanes[0], {&machine}};
};

// A loop that polls inside a timer.
class TimedPolls : public LaneWriterTest {
 protected:
  enum Op : OpIndex { kBefore = 2, kInTimer, kBetween, kToSuccess, kToSend };

  void fail_often(int times, std::uint64_t in_timer_us, std::uint64_t between_us) {
    spend(2'000);
    for (int turn = 0; turn < times; ++turn) {
      writer.cross_edge(turn == 0 ? kBefore : kBetween, true);
      spend(in_timer_us);
      writer.poll(1);
      spend(1);
      writer.poll_failed();
      writer.cross_edge(kInTimer, false);
      spend(between_us);
    }
  }
  void succeed() {
    writer.cross_edge(kBetween, true);
    writer.poll(1);
    writer.enter_after_polls(kToSuccess, {});
    std::ignore = writer.returned_from_polls();
    writer.leave_polls();
  }
  double work_us(OpIndex op) { return static_cast<double>(memory[0].ops[op].work_ticks) / 1e3; }
  double call_us(OpIndex op) { return static_cast<double>(memory[0].ops[op].call_ticks) / 1e3; }
};

TEST_F(TimedPolls, ThatEndInASuccessAreAWait) {
  for (const std::uint64_t between_us : {0, 5, 200}) {
    const double waited_us = call_us(kToSuccess);
    fail_often(1'000, 1, between_us);
    succeed();
    EXPECT_NEAR(call_us(kToSuccess) - waited_us, 1e3 * static_cast<double>(2 + between_us), 5);
  }
  EXPECT_NEAR(work_us(kBefore), 3 * 2'000, 1);
  EXPECT_LT(work_us(kInTimer) + work_us(kBetween), 10);
}

TEST_F(TimedPolls, WithWorkInTheTimerAreThatRegionsWork) {
  fail_often(100, 50, 0);
  succeed();
  EXPECT_NEAR(work_us(kInTimer), 100 * 51, 1);
  EXPECT_EQ(memory[0].ops[kInTimer].runs, 100U);
}

TEST_F(TimedPolls, ThatEndOtherwiseDoNotPutTheWorkBetweenThemInTheTimer) {
  fail_often(100, 0, 200);
  writer.enter(kToSend, {});
  EXPECT_NEAR(work_us(kBetween) + work_us(kToSend), 100 * 201, 5);
}

TEST_F(TimedPolls, LeaveTheRegionAfterThemItsTime) {
  fail_often(100, 0, 1);
  writer.cross_edge(kBetween, true);
  spend(3'000);
  writer.cross_edge(kToSend, false);
  EXPECT_NEAR(work_us(kToSend), 3'000, 1);
}

TEST_F(LaneWriterTest, AProbeThatFindsTheSameMailAgainBringsNoNews) {
  const auto is_news = [&](std::uint32_t tag) {
    const Post message{Action::receive, 1, message_key(1, tag)};
    writer.poll(1);
    if (writer.has_found(message)) return writer.poll_failed(), false;
    writer.enter_after_polls(kOtherOps, {});
    std::ignore = writer.returned_from_polls();
    writer.leave_polls();
    return writer.note_found(message), true;
  };
  EXPECT_TRUE(is_news(7) && is_news(8));
  writer.cross_edge(kOtherOps, true);
  EXPECT_FALSE(is_news(7) || is_news(8));
  iterate(1, 1);
  EXPECT_TRUE(is_news(7));
}

TEST_F(LaneWriterTest, ASteadyProgramMakesFewSystemCalls) {
  iterate(50'000, 17);
  EXPECT_LE(machine.system_calls, 130) << "in one second";
}

TEST_F(LaneWriterTest, SoDoesOneWithLongOps) {
  iterate(1'666, 597);
  EXPECT_LE(machine.system_calls, 150) << "in one second";
}

TEST_F(LaneWriterTest, EachLossInALongOpIsMarkedThereEvenOnceItIsUsual) {
  iterate(100, 800);
  const auto& marks = memory[0].lanes[0].marks;
  for (int run = 0; run < 40; ++run) {
    const std::uint64_t began = machine.ticks;
    const std::uint64_t first = marks.head();
    ++machine.turns;
    iterate(1, 800, 300);
    ASSERT_GT(marks.head(), first) << run;
    EXPECT_EQ(marks.at(first).kind, MarkKind::preempted);
    EXPECT_NEAR(static_cast<double>(marks.at(first).amount), 300 * kTicksPerUs, kTicksPerUs);
    EXPECT_GE(marks.at(first).from_ticks + 10 * kTicksPerUs, began);
  }
}

TEST_F(LaneWriterTest, ALossNamesTheCoreThatTheThreadLeft) {
  const auto core_of_loss = [&] {
    const auto& marks = memory[0].lanes[0].marks;
    const std::uint64_t position = marks.head();
    iterate(1, 17, 2'000);
    EXPECT_EQ(marks.at(position).kind, MarkKind::stolen);
    return marks.at(position).core;
  };
  EXPECT_EQ(core_of_loss(), tag_of_core(0));
  machine.core = tag_of_core(7);
  EXPECT_EQ(core_of_loss(), tag_of_core(0));
  EXPECT_EQ(core_of_loss(), tag_of_core(7));
}

TEST_F(LaneWriterTest, ALookUpHoldsNoEarlierLossAndIsNotChargedForAHog) {
  const auto& marks = memory[0].lanes[0].marks;
  for (const auto& [before_us, within_us] :
       {std::pair(2'700U, 0U), {2'700, 800}, {0, 4'000}, {4'000, 4'000}}) {
    const std::uint64_t first = marks.head();
    spend(17, before_us);
    const OwnWork work = writer.begin_own_work();
    spend(1'300, within_us);
    ++machine.turns;
    writer.end_own_work(work, true);
    iterate(1, 0);
    using Sums = std::map<std::pair<MarkKind, bool>, std::uint64_t>;  // And whether it overlaps.
    Sums marked_us;
    for (std::uint64_t at = first; at < marks.head(); ++at) {
      const Mark mark = marks.at(at);
      if (mark.kind > MarkKind::call)
        marked_us[{mark.kind, mark.to_ticks > work.ticks}] += mark.amount / kTicksPerUs;
    }
    Sums true_us{{{MarkKind::preempted, false}, before_us},
                 {{MarkKind::preempted, true}, within_us},
                 {{MarkKind::probe, true}, 1'300}};
    std::erase_if(true_us, [](const auto& sum) { return sum.second == 0; });
    EXPECT_EQ(marked_us, true_us);
  }
}

TEST_F(LaneWriterTest, AMomentsSleepDoesNotMakeAWaitForTheCoreBlocked) {
  const auto kind_of_loss = [&](int sleeps, std::int64_t queued_us) {
    const auto& marks = memory[0].lanes[0].marks;
    const std::uint64_t position = marks.head();
    machine.sleeps += sleeps;
    machine.queued_ns += 1'000 * queued_us;
    iterate(1, 17, 28'000);
    return marks.at(position).kind;
  };
  EXPECT_EQ(kind_of_loss(1, 27'900), MarkKind::preempted);
  EXPECT_EQ(kind_of_loss(1, 100), MarkKind::blocked);
  kind_of_loss(0, 28'000);
  EXPECT_EQ(kind_of_loss(1, 0), MarkKind::blocked) << "that wait was an earlier loss";
}

TEST_F(LaneWriterTest, ASleepAndAWaitForACoreAreTwoLosses) {
  const auto& marks = memory[0].lanes[0].marks;
  ++machine.sleeps;
  machine.queued_ns += 18'000'000;
  iterate(1, 17, 28'000);
  EXPECT_EQ(marks.at(0).kind, MarkKind::blocked);
  EXPECT_NEAR(marks.at(0).amount, 10'000 * kTicksPerUs, 100 * kTicksPerUs);
  EXPECT_EQ(marks.at(1).kind, MarkKind::preempted);
  EXPECT_EQ(marks.at(0).amount + marks.at(1).amount, 28'000 * kTicksPerUs);
}

TEST_F(LaneWriterTest, TurnsAtTheCoreBreakUpASleepOnlyIfTheQueuesTimeIsNotKnown) {
  const auto turns_of_sleep = [&](std::int64_t queued_ns) {
    const auto& marks = memory[0].lanes[0].marks;
    const std::uint64_t position = marks.head();
    ++machine.sleeps;
    machine.turns += 40;
    machine.queued_ns += queued_ns;
    iterate(1, 17, 800'000);
    EXPECT_EQ(marks.at(position).kind, MarkKind::blocked);
    return marks.at(position).turns;
  };
  EXPECT_EQ(turns_of_sleep(0), 40);
  EXPECT_EQ(turns_of_sleep(20'000'000), 0);
}

TEST_F(LaneWriterTest, BriefWaitsForTheCoreDoNotHideALaterStop) {
  iterate(20'000, 400, 2);
  machine.queued_ns += 40'000'000;
  const auto& marks = memory[0].lanes[0].marks;
  const std::uint64_t position = marks.head();
  ++machine.sleeps;
  iterate(1, 17, 28'000);
  EXPECT_EQ(marks.at(position).kind, MarkKind::blocked);
}

TEST_F(LaneWriterTest, ACallThatIsNotUsualStillCountsFromItsFirstReading) {
  iterate(10, 17);
  spend(17);
  EXPECT_TRUE(writer.is_usual(kOtherOps, machine.ticks));
  spend(100);
  const std::uint64_t called = machine.ticks;
  ASSERT_FALSE(writer.is_usual(kOtherOps, called));
  writer.will_enter_at(called);
  spend(0, 100);
  writer.enter(kOtherOps, {Action::collective});
  EXPECT_EQ(writer.arrival(1, 0).ticks, called);

  writer.pass();
  writer.enter(kOtherOps, {Action::collective});
  EXPECT_EQ(writer.arrival(1, 1).ticks, machine.ticks);
}

TEST_F(LaneWriterTest, AStopWhileAnotherLossIsLookedIntoLiesInTheSameStretch) {
  iterate(100, 20);
  spend(20);
  writer.enter(kOtherOps, {});
  const std::uint64_t entered = machine.ticks;
  spend(400, 200);
  ++machine.turns;
  machine.stop_in_switches_ticks = 1'500 * kTicksPerUs;
  std::ignore = writer.returned();
  writer.leave();
  const std::uint64_t left = machine.ticks;
  iterate(1'000, 20);

  std::uint64_t lost_ticks = 0;
  const auto& marks = memory[0].lanes[0].marks;
  for (std::uint64_t position = 0; position < marks.head(); ++position) {
    const Mark mark = marks.at(position);
    if (mark.kind > MarkKind::call && mark.to_ticks > entered && mark.to_ticks <= left)
      lost_ticks += mark.amount;
  }
  EXPECT_EQ(lost_ticks, 1'700 * kTicksPerUs);
}

TEST_F(LaneWriterTest, ALossOfAFewInterruptsIsStillMarkedWhereItFell) {
  const auto& marks = memory[0].lanes[0].marks;
  for (std::uint64_t loss = 0; loss < 200; ++loss) {
    iterate(301, 17);
    const std::uint64_t began = machine.ticks;
    iterate(1, 17, 50);
    const std::uint64_t ended = machine.ticks;
    iterate(30, 17);
    ASSERT_EQ(marks.head(), loss + 1);
    const Mark mark = marks.at(loss);
    EXPECT_EQ(mark.amount, 50 * kTicksPerUs);
    EXPECT_LE(mark.from_ticks, began);
    EXPECT_GE(mark.to_ticks, ended - 3 * kTicksPerUs);
    EXPECT_LT(mark.to_ticks - mark.from_ticks, 700 * kTicksPerUs);
  }
}

}  // namespace
}  // namespace lastin::timeline
