#include "cause/own_thread.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/fake_post.h"

namespace lastin {
namespace {

TEST(OwnThreads, ThatTakeTurnsAtOneBarrierDoNotCountTheirIdleTime) {
  Sorting sorting;
  FakePost post({}, sorting);
  const Tree world = tree_of(1, 1);
  Typicals typicals(world, post);
  Names names(post);
  const GenerationStarts starts;
  Tracer tracer(64, typicals, names, starts, {});
  const std::uint64_t step = raw(barrier_id("step"));
  names.define(step, Label("step"));
  OwnThread own(tracer, {});
  const auto take_turn = [&](Nanos turn) {
    const LocalTime now{turn * kMilli};
    const OpId arrival = own.call(step, true, now).release.from.op;
    EXPECT_EQ(tracer.ring().find(arrival)->duration_ns, kMilli);
    own.call(kWaitCall, false, now);
    own.resume({.at = now}, now);
  };
  take_turn(1);
  std::thread(take_turn, 2).join();
  take_turn(3);
}

}  // namespace
}  // namespace lastin
