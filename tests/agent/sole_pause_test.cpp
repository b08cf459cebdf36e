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

}  // namespace
}  // namespace lastin::agent
