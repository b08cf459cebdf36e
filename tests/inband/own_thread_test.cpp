#include "inband/own_thread.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "support/fake_post.h"

namespace lastin {
namespace {

class OwnThreads : public testing::Test {
 protected:
  OwnThreads() { names_.define(raw(step_), Label("step")); }

  const RingEntry& call(std::uint64_t subject, Nanos at_ms) {
    return *tracer_.ring().find(own_.call(subject, true, {at_ms * kMilli}).release.from.op);
  }
  void resume_at_trigger(Nanos at_ms) {
    own_.resume({{.by = DelayedBy::barrier, .barrier = step_}, {at_ms * kMilli}}, {at_ms * kMilli});
  }

  Sorting sorting_;
  FakePost post_{{}, sorting_};
  Tree world_ = tree_of(1, 1);
  Typicals typicals_{world_, post_};
  Names names_{post_};
  GenerationStarts starts_;
  Tracer tracer_{64, typicals_, names_, starts_, {}};
  BarrierId step_ = barrier_id("step");
  OwnThread own_{tracer_, {.at = {}}};
};

TEST_F(OwnThreads, ThatTakeTurnsAtOneBarrierDoNotCountTheirIdleTime) {
  const auto take_turn = [&](Nanos turn) {
    EXPECT_EQ(call(raw(step_), turn).duration_ns, kMilli);
    own_.wait(true, {turn * kMilli});
    resume_at_trigger(turn);
  };
  take_turn(1);
  std::thread(take_turn, 2).join();
  take_turn(3);
}

// The other is a member of a team, or a logger.
TEST_F(OwnThreads, ThatWaitForOneTriggerKeepTheirOwnStretches) {
  call(raw(step_), 10);
  own_.wait(true, {10 * kMilli});
  std::latch waits(1);
  std::latch resumed(1);
  std::jthread other([&] {
    own_.wait(true, {10 * kMilli});
    resume_at_trigger(11);
    waits.count_down();
    resumed.wait();
    own_.wait(true, {30 * kMilli});
  });
  waits.wait();
  resume_at_trigger(11);
  resumed.count_down();
  other.join();
  EXPECT_EQ(call(raw(step_), 41).duration_ns, 30 * kMilli);
}

// They take 20, 40 and 60 ms, each of them in turn. At the end the slowest takes 25 ms more.
TEST_F(OwnThreads, OfATeamWithUnequalWorkShowADelayInTheLast) {
  constexpr Nanos kTeam = 3;
  constexpr Nanos kSteps = 30;
  std::atomic<Nanos> turn = 0;
  const auto in_turn = [&](Nanos mine, const auto& action) {
    for (Nanos now = turn; now != mine; now = turn) turn.wait(now);
    action();
    ++turn;
    turn.notify_all();
  };
  std::vector<Nanos> excesses_ns;
  const auto arrive = [&](Nanos step, Nanos place) {
    const bool late = step == kSteps - 1 && place == kTeam - 1;
    const Nanos at_ms = 100 * step + 20 * (place + 1) + (late ? 25 : 0);
    const RingEntry& stretch = call(raw(step_), at_ms);
    if (stretch.unusual) excesses_ns.push_back(stretch.duration_ns - stretch.typical_ns);
    own_.wait(true, {at_ms * kMilli});
    if (step == kSteps - 3) typicals_.on_timer(typicals_.next_timer());
  };
  std::vector<std::jthread> team;
  for (Nanos member = 0; member < kTeam; ++member) {
    team.emplace_back([&, member] {
      for (Nanos step = 0; step < kSteps; ++step) {
        const Nanos place = (member + step) % kTeam;
        in_turn(2 * kTeam * step + place, [&] { arrive(step, place); });
        in_turn(2 * kTeam * step + kTeam + member, [&] { resume_at_trigger(100 * step + 100); });
      }
    });
  }
  team.clear();
  ASSERT_FALSE(excesses_ns.empty());
  EXPECT_NEAR(excesses_ns.back(), 25 * kMilli, kMilli);
}

TEST_F(OwnThreads, ThatWereForgottenSaySoInTheirNextStretch) {
  call(kSendCall, 1);
  std::thread([&] {
    call(kSendCall, 2);
    for (int other = 0; other < 256; ++other)
      std::thread([&] {
        EXPECT_TRUE(can_be_compared(call(kSendCall, 3).kind->label.source()));
      }).join();
    EXPECT_EQ(call(kSendCall, 4).kind->label.source(), "on one of too many threads");
    EXPECT_EQ(call(kSendCall, 5).kind->label.source(), "after send, before send");
  }).join();
}

TEST_F(OwnThreads, TakeTurnsHoweverManyOpsOfTheirOwnTheyHave) {
  const auto take_turn = [&](Nanos turn) {
    for (int op = 0; turn < 3 && op < 20; ++op)
      call(raw(tracer_.kind(std::to_string(100 * turn + op)).id), turn - 1);
    EXPECT_EQ(call(raw(step_), turn).duration_ns, kMilli);
    own_.wait(true, {turn * kMilli});
    resume_at_trigger(turn);
  };
  take_turn(1);
  std::thread(take_turn, 2).join();
  take_turn(3);
}

TEST_F(OwnThreads, CompareWorkAfterAWaitOnlyWithWorkAfterAWait) {
  call(kSendCall, 1);
  const Kind* at_once = call(kSendCall, 2).kind;
  own_.wait(false, {3 * kMilli});
  const RingEntry& work = call(kSendCall, 23);
  EXPECT_EQ(work.duration_ns, 20 * kMilli);
  EXPECT_NE(work.kind, at_once);
  EXPECT_EQ(work.kind->label, Label("(main)", "after send and a wait, before send"));
}

// A neighbour was as late, and its halo comes just before the stretch ends.
TEST_F(OwnThreads, WaitedForALateMessageOnlyIfTheyAskedForIt) {
  Nanos at_ms = 0;
  for (int step = 0; step < 30; ++step) call(kSendCall, at_ms += 5);
  typicals_.on_timer(typicals_.next_timer());
  for (const bool polled : {false, true}) {
    Origin halo{{.by = DelayedBy::message}, {(at_ms + 44) * kMilli}};
    halo.summary.end.excess_ns = (polled ? 80 : 40) * kMilli;
    own_.notice(halo, polled);
    EXPECT_EQ(call(kSendCall, at_ms += 45).duration_ns, (polled ? 1 : 45) * kMilli);
  }
}

TEST_F(OwnThreads, ThatAreNewGoOnFromNoneThatEndedLongBefore) {
  OwnThread own(tracer_, {.at = {}}, nullptr, [] { return kMilli; });
  const auto diagnose = [&](Nanos at_ms) {
    const Origin& end = own.call(raw(tracer_.kind("diagnosis").id), true, {at_ms * kMilli});
    EXPECT_EQ(tracer_.ring().find(end.release.from.op)->duration_ns, kMilli);
    own.wait(true, {at_ms * kMilli});
    own.resume({.at = {at_ms * kMilli}}, {at_ms * kMilli});
  };
  for (const Nanos at_ms : {1, 400}) {
    own.call(raw(step_), true, {at_ms * kMilli});
    own.wait(true, {at_ms * kMilli});
    own.resume({{.by = DelayedBy::barrier, .barrier = step_}, {at_ms * kMilli}}, {at_ms * kMilli});
    std::thread(diagnose, at_ms + 1).join();
  }
}

// In each step an op runs beside a stretch of 10 ms.
class BesideAnOp : public OwnThreads {
 protected:
  BesideAnOp() {
    tracer_.end_on(0);
    thread_.emplace(tracer_, Origin{.at = {}});
  }

  void settle(Nanos op_us) {
    for (int round = 0; round < 30; ++round) step(op_us, 10'000);
    typicals_.on_timer(typicals_.next_timer());
  }
  // Returns how long the link is that the stretch gets.
  Nanos step(Nanos op_us, Nanos stretch_us) {
    const Origin ready = thread_->call(raw(op_.id), false, now_);
    const LocalTime ended = now_ + op_us * kMicro;
    thread_->op_began(0, op_, ready, now_);
    const auto end_op = [&] {
      thread_->op_returned(0);
      tracer_.record_on(0, op_, ready, now_, ended);
      thread_->op_ended(op_, tracer_.end_on(0));
    };
    if (op_us < stretch_us) end_op();
    const OpId link = thread_->call(ending_call_, true, now_ + stretch_us * kMicro).release.from.op;
    if (op_us >= stretch_us) end_op();
    now_ = now_ + std::max(op_us, stretch_us) * kMicro;
    if (waits_for_it_ && ending_call_ != kWaitCall) thread_->wait(false, now_);
    if (waits_for_it_) thread_->waited_for(tracer_.end_on(0));
    return tracer_.ring().find(link)->duration_ns / kMicro;
  }

  std::uint64_t ending_call_ = kSendCall;
  bool waits_for_it_ = false;  // Later, by wait().

 private:
  Kind& op_ = tracer_.kind("write");
  std::optional<OwnThread> thread_;
  LocalTime now_;
};

TEST_F(BesideAnOp, ThatEndedLongBeforeKeepsItsDelay) {
  settle(2'000);
  EXPECT_EQ(step(122'000, 210'000), 210'000);
}

TEST_F(BesideAnOp, ThatItLaterWaitsForKeepsItsDelay) {
  waits_for_it_ = true;
  settle(9'900);
  EXPECT_EQ(step(1'000'000, 1'005'000), 1'005'000);
}

TEST_F(BesideAnOp, ThatIsStillRunningKeepsItsDelay) {
  settle(2'000);
  EXPECT_EQ(step(300'000, 210'000), 210'000);
}

TEST_F(BesideAnOp, WhoseFutureItWaitsForHasOnlyItsOwnWork) {
  settle(2'000);
  EXPECT_EQ(step(202'000, 210'000), 8'000);
}

TEST_F(BesideAnOp, ThatItOnceWaitedForMayStillWaitForItsFuture) {
  waits_for_it_ = true;
  step(9'900, 10'000);
  waits_for_it_ = false;
  settle(9'900);
  EXPECT_EQ(step(49'900, 50'000), 100);
}

TEST_F(BesideAnOp, MayWaitForItsFutureAndThenForItsEvent) {
  waits_for_it_ = true;
  ending_call_ = kWaitCall;
  settle(9'900);
  EXPECT_EQ(step(49'900, 50'000), 100);
}

TEST_F(BesideAnOp, ThatWakesItBeforeReturningHasNoDelay) {
  settle(10'020);
  EXPECT_EQ(step(210'020, 210'000), 0);
}

class Stencils : public OwnThreads {
 protected:
  // The place of the work that ends in a further wait.
  const Kind* after_halos(std::uint32_t neighbours, int fields) {
    call(kSendCall, ++at_ms_);
    for (int field = 0; field < fields; ++field) {
      for (std::uint32_t node = 0; node < neighbours; ++node) {
        own_.wait(false, {at_ms_ * kMilli}, NodeId{node});
      }
    }
    return call(kWaitCall, at_ms_ += 5).kind;
  }

  Nanos at_ms_ = 0;
};

TEST_F(Stencils, CompareWorkAfterHalosAlikeWhateverTheNumberOfNeighbours) {
  const Kind* const rim = after_halos(1, 1);
  EXPECT_EQ(rim->totals.runs, 1);
  for (const std::uint32_t neighbours : {2, 4, 26}) EXPECT_EQ(after_halos(neighbours, 1), rim);
  EXPECT_EQ(rim->totals.runs, 4);
}

TEST_F(Stencils, DoNotCompareWorkAfterAllHalosWithAGapBetweenTwo) {
  for (const bool for_ops : {false, true}) {
    // The place that follows two waits, and ends in a third of their kind.
    const auto place_with = [&](int neighbours) {
      for (int sent = 0; sent < neighbours; ++sent) call(kSendCall, ++at_ms_);
      for (const NodeId from : {NodeId{1}, NodeId{2}})
        own_.wait(false, {at_ms_ * kMilli}, for_ops ? std::nullopt : std::optional(from));
      return call(for_ops ? kWaitCall : kMessageWaitCall, ++at_ms_).kind;
    };
    const Kind* const in_a_corner = place_with(2);
    EXPECT_NE(place_with(4), in_a_corner);
    EXPECT_EQ(place_with(2), in_a_corner);
  }
}

TEST_F(Stencils, TellStagesApartByTheirNumberOfFields) {
  EXPECT_NE(after_halos(2, 2), after_halos(4, 1));
}

TEST_F(OwnThreads, CompareWorkAfterManyWaitsWithNoStretchBetweenThem) {
  call(kSendCall, 1);
  for (int i = 0; i < 8; ++i) own_.wait(false, {kMilli});
  EXPECT_EQ(call(kWaitCall, 20).kind->totals.runs, 1);
}

}  // namespace
}  // namespace lastin
