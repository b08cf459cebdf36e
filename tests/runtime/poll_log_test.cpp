#include "probe/tasks/poll_log.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

class Polls : public testing::Test {
 protected:
  struct Times {
    LocalTime now;
    Nanos cpu_ns = 0;
  };
  static Times& times() {
    static Times only;
    return only;
  }
  static void nap(Nanos ns) { times().now = times().now + ns; }
  static void compute(Nanos ns) {
    nap(ns);
    times().cpu_ns += ns;
  }
  static EventPtr event_in(Nanos ns) {
    auto event = std::make_shared<EventState>();
    event->origin.at = times().now + ns;
    return event;
  }

  bool poll(const EventPtr& event) {
    event->triggered = event->origin.at <= times().now;
    log_.add(event, event->triggered);
    if (!event->triggered) event->polled = true;
    return event->triggered;
  }
  double waited_ms() {
    return static_cast<double>(log_.take(since_).value_or(PolledWaits{}).total_ns) / kMilli;
  }

  LocalTime since_ = times().now;
  PollLog log_{{[] { return times().now; }, [] { return times().cpu_ns; }}};
};

TEST_F(Polls, WithSpinsOrNapsBetweenThemAreAWait) {
  for (const EventPtr event = event_in(20 * kMilli); !poll(event);) compute(kMicro);
  EXPECT_EQ(waited_ms(), 20);
  for (const Nanos nap_ns : {100 * kMicro, 7 * kMilli}) {
    for (const EventPtr event = event_in(20 * kMilli); !poll(event);) nap(nap_ns);
    EXPECT_EQ(waited_ms(), 20);
  }
}

TEST_F(Polls, BetweenPiecesOfWorkAreNoWait) {
  for (const EventPtr event = event_in(20 * kMilli); !poll(event);) compute(50 * kMicro);
  EXPECT_EQ(waited_ms(), 0);
  const EventPtr event = event_in(20 * kMilli);
  for (int piece = 0; piece < 300; ++piece, poll(event)) nap(100 * kMicro);
  EXPECT_EQ(waited_ms(), 0);
}

TEST_F(Polls, AreAWaitOnlyOnceTheWorkIsDone) {
  const EventPtr event = event_in(20 * kMilli);
  for (int piece = 0; piece < 50; ++piece, compute(100 * kMicro)) poll(event);
  while (!poll(event)) compute(kMicro);
  EXPECT_NEAR(waited_ms(), 15, 0.5);
}

TEST_F(Polls, DoNotMakeAWaitOfBlockingWorkAfterOneLook) {
  for (const bool same_event : {false, true}) {
    const EventPtr event = event_in(20 * kMilli);
    poll(same_event ? event : event_in(kSecond));
    nap(12 * kMilli);
    while (!poll(event)) nap(100 * kMicro);
    EXPECT_NEAR(waited_ms(), 8, 0.2);
  }
  const EventPtr event = event_in(20 * kMilli);
  for (int look = 0; look < 3; ++look, compute(kMicro)) poll(event);
  nap(30 * kMilli);
  poll(event);
  EXPECT_EQ(waited_ms(), 0);
}

TEST_F(Polls, ForAnyOfSeveralEventsEndWithTheFirst) {
  const EventPtr late = event_in(kSecond);
  for (const EventPtr soon = event_in(5 * kMilli); !poll(late) && !poll(soon);) nap(100 * kMicro);
  EXPECT_EQ(waited_ms(), 5);
}

TEST_F(Polls, ForManyEventsInTurnAddUp) {
  for (int halo = 0; halo < 100; ++halo, compute(3 * kMilli)) {
    for (const EventPtr event = event_in(kMilli); !poll(event);) nap(100 * kMicro);
  }
  EXPECT_EQ(waited_ms(), 100);
}

}  // namespace
}  // namespace lastin
