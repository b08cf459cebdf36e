#include "agent/walk/sole_pause.h"

#include <gtest/gtest.h>

namespace lastin::agent {
namespace {

// Rank 1 yields its core while its send waits. Rank 2, its receiver, is stopped in another call.
TEST(SolePause, IsTheStoppedReceiversAndNotTheYieldingSenders) {
  constexpr Nanos kWaitNs = 40 * kMilli;
  Answer answer{.some_ran = true};
  answer.add(Answer::Pause{.rank = NodeId{1},
                           .lost = {.runnable_ns = kWaitNs - kMilli, .sure_ns = kMilli},
                           .role = Role::taking_turns});
  answer.add(Answer::Pause{.rank = NodeId{2},
                           .lost = {.blocked_ns = kWaitNs, .sure_ns = kWaitNs, .stopped = true},
                           .role = Role::bystander});
  const Answer::Pause* pause = sole_pause(answer, PathKind::message, kWaitNs);
  ASSERT_NE(pause, nullptr);
  EXPECT_EQ(pause->rank, NodeId{2});
}

// The library may have held a message back, and a stop is no part of waiting on a crowded core.
TEST(SolePause, IsAPeersThatHasEndedItsPartOnlyIfItWasStopped) {
  const auto named = [](bool had_ended, LostTime peers_loss) {
    Answer answer{.some_ran = true};
    answer.add(Answer::Pause{.rank = NodeId{1},
                             .lost = {.runnable_ns = 39 * kMilli, .sure_ns = kMilli},
                             .role = Role::taking_turns});
    answer.add(Answer::Pause{
        .rank = NodeId{2}, .lost = peers_loss, .role = Role::bystander, .had_ended = had_ended});
    const Answer::Pause* pause = sole_pause(answer, PathKind::message, 40 * kMilli);
    return pause != nullptr ? raw(pause->rank) : 0;
  };
  const LostTime preempted{.runnable_ns = 40 * kMilli, .sure_ns = 40 * kMilli};
  EXPECT_EQ(named(false, preempted), 2);
  EXPECT_EQ(named(true, preempted), 1);
  EXPECT_EQ(named(true, {.blocked_ns = 40 * kMilli, .sure_ns = 40 * kMilli, .stopped = true}), 2);
}

}  // namespace
}  // namespace lastin::agent
