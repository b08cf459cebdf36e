#include <gmock/gmock.h>

#include <atomic>
#include <chrono>
#include <future>
#include <latch>
#include <mutex>
#include <numeric>

#include "local_run.h"

namespace lastin {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string failure_of(const std::function<void()>& call) {
  try {
    call();
  } catch (const RunFailed& failure) {
    return failure.what();
  }
  return "no failure";
}

class Api : public testing::TestWithParam<LocalRun::Mode> {};
INSTANTIATE_TEST_SUITE_P(Modes, Api,
                         testing::Values(LocalRun::Mode{.profile = false}, LocalRun::Mode{},
                                         LocalRun::Mode{.one_clock = true}));

TEST_P(Api, ReducesSeveralArrivalsANodeOverManyGenerationsInFlight) {
  constexpr std::uint64_t kFirst = (std::uint64_t{1} << 32) - 100;
  LocalRun{.nodes = 7, .mode = GetParam()}([](Runtime& runtime) {
    const Barrier sum =
        runtime.barrier("sum", {.arrivals_per_node = 2, .first_generation = kFirst, .values = 2});
    for (std::uint64_t i = 300; i-- > 0;) {
      const std::array values{static_cast<double>(i), static_cast<double>(runtime.node())};
      sum.arrive(kFirst + i, {}, values);
      sum.arrive(kFirst + i, {}, values);
    }
    runtime.wait(sum.triggered(kFirst + 299));
    for (std::uint64_t i = 0; i < 300; ++i) {
      EXPECT_THAT(sum.values(kFirst + i), ElementsAre(14.0 * static_cast<double>(i), 42.0));
    }
    EXPECT_EQ(sum.winner(kFirst).known, GetParam().profile);
    EXPECT_THROW((void)sum.winner(kFirst + 300), std::out_of_range);
    runtime.finish();
  });
}

TEST_P(Api, CarriesLargePayloadsInOrder) {
  LocalRun{.nodes = 3, .mode = GetParam()}([](Runtime& runtime) {
    const auto payload_of = [](std::uint32_t node, std::size_t size) {
      std::vector<std::uint32_t> words(size);
      std::iota(words.begin(), words.end(), node);
      return words;
    };
    const std::array<std::size_t, 4> sizes{0, 1'000'000, 3, 70'000};
    for (const std::size_t size : sizes) {
      const auto words = payload_of(runtime.node(), size);
      runtime.send((runtime.node() + 1) % 3, 9, std::as_bytes(std::span(words)));
    }
    const std::uint32_t from = (runtime.node() + 2) % 3;
    for (const std::size_t size : sizes) {
      const Event mail = runtime.receive(from, 9);
      runtime.wait(mail);
      const auto words = payload_of(from, size);
      EXPECT_TRUE(std::ranges::equal(mail.payload(), std::as_bytes(std::span(words))));
    }
    runtime.finish();
  });
}

TEST_P(Api, SlowsASenderWhoseMailIsNotTaken) {
  std::atomic<int> sent = 0;
  LocalRun{.nodes = 2, .mode = GetParam()}([&](Runtime& runtime) {
    constexpr int kLetters = 40;
    const std::vector<std::byte> megabyte(1 << 20);
    Event previous = runtime.start();
    if (runtime.node() == 0) {
      for (int i = 0; i < kLetters; ++i) {
        previous = runtime.spawn(runtime.op("send"), previous, [&] {
          runtime.send(1, 0, megabyte);
          ++sent;
        });
      }
    } else {
      runtime.wait(previous);
      std::this_thread::sleep_for(milliseconds(300));
      EXPECT_LE(sent, 10);
      for (int i = 0; i < kLetters; ++i) runtime.wait(runtime.receive(0, 0));
    }
    runtime.finish();
    EXPECT_EQ(sent, kLetters);
  });
}

TEST(Mail, ThatWasAskedForIsNotRefusedWhileItIsOnItsWay) {
  LocalRun{.nodes = 2}([](Runtime& runtime) {
    constexpr int kLetters = 20;
    if (runtime.node() == 0) {
      const std::vector<std::byte> payload(16 << 20);
      runtime.wait(runtime.receive(1, 1));
      for (int i = 0; i < kLetters; ++i) EXPECT_NO_THROW(runtime.send(1, 0, payload));
    } else {
      for (int i = 0; i < kLetters; ++i) runtime.receive(0, 0);
      runtime.send(0, 1);
    }
    runtime.finish();
  });
}

TEST(Mail, RefusesTheProgramsOwnThreadPastItsBoundUntilTheReceiverHasAsked) {
  LocalRun{.nodes = 2}([](Runtime& runtime) {
    constexpr int kLetters = 16;
    const std::vector<std::byte> payload((16 << 20) - 1'000);
    if (runtime.node() == 0) {
      // Mail counts whether it waits for the start or has left.
      for (int i = 0; i < kLetters; ++i) {
        if (i == kLetters / 2) runtime.wait(runtime.start());
        runtime.send(1, 0, payload);
      }
      EXPECT_THAT([&] { runtime.send(1, 0, payload); },
                  ThrowsMessage<std::length_error>(HasSubstr("node 1 has not yet asked")));
      runtime.send(1, 1);
      runtime.wait(runtime.receive(1, 1));
      runtime.send(1, 0, payload);
    } else {
      runtime.wait(runtime.receive(0, 1));
      for (int i = 0; i < kLetters; ++i) runtime.wait(runtime.receive(0, 0));
      runtime.send(0, 1);
      runtime.wait(runtime.receive(0, 0));
    }
  });
}

TEST_P(Api, RunsOpsOfOneEventInTheirOrder) {
  LocalRun{.nodes = 1, .mode = GetParam()}([](Runtime& runtime) {
    std::vector<int> ran;
    for (const int order : {2, 0, 1}) {
      runtime.spawn(
          runtime.op("op"), {}, [&ran, order] { ran.push_back(order); }, order);
    }
    EXPECT_EQ(runtime.finish(), 0);
    EXPECT_THAT(ran, ElementsAre(0, 1, 2));
  });
}

TEST_P(Api, RunsAsManyOpsAtOnceAsItHasWorkers) {
  LocalRun{.nodes = 2, .workers = 3, .mode = GetParam()}([](Runtime& runtime) {
    std::latch together(3);
    const auto meet = [&] {
      return runtime.spawn(runtime.op("meet"), {}, [&] { together.arrive_and_wait(); });
    };
    const Event all = runtime.merge({meet(), meet(), meet()});
    runtime.wait(all);
    EXPECT_TRUE(all.triggered());
    runtime.finish();
  });
}

TEST_P(Api, AFailedOpFailsEveryNode) {
  LocalRun{.nodes = 7, .mode = GetParam()}([](Runtime& runtime) {
    const Barrier step = runtime.barrier("step");
    step.arrive(0, runtime.spawn(runtime.op("work"), {}, [&] {
      if (runtime.node() == 4) throw std::runtime_error("out of salt");
    }));
    EXPECT_EQ(failure_of([&] { runtime.wait(step.triggered(0)); }),
              "node 4 failed: op \"work\" threw: out of salt");
    EXPECT_THAT(failure_of([&] { runtime.finish(); }), HasSubstr("node 4"));
  });
}

TEST_P(Api, FinishesThoughAGenerationNeverCompletesAndReportsTheOpsThatWaitedForIt) {
  testing::internal::CaptureStderr();
  LocalRun{.mode = GetParam()}([](Runtime& runtime) {
    const Barrier step = runtime.barrier("step");
    if (runtime.node() != 2) step.arrive(0);
    Event last = step.triggered(0);
    runtime.spawn(runtime.op("once"), {}, {});
    const std::size_t ops = runtime.node() < 2 ? 0 : 100'000;
    for (std::size_t i = 0; i < ops; ++i) last = runtime.spawn(runtime.op("never"), last, {});
    EXPECT_EQ(runtime.finish(), ops);
    EXPECT_FALSE(last.triggered());
  });
  EXPECT_THAT(testing::internal::GetCapturedStderr(),
              testing::ContainsRegex("never became ready: 200000, the first on node 2"));
}

// A lone node gets no datagram that could make up for a lost wake-up.
TEST_P(Api, WakesAThreadThatWaitsWhileAnotherWaitsForAnOp) {
  LocalRun{.nodes = 1, .mode = GetParam()}([](Runtime& runtime) {
    const Op post = runtime.op("post");
    runtime.wait(runtime.start());
    auto second = std::async(std::launch::async, [&] {
      // After a wait without ops, a thread that waits again listens to the socket itself.
      runtime.wait(runtime.receive(0, 1));
      runtime.wait(runtime.receive(0, 2));
    });
    std::this_thread::sleep_for(milliseconds(50));
    runtime.send(0, 1);
    std::this_thread::sleep_for(milliseconds(50));
    runtime.wait(runtime.spawn(post, {}, [&] {
      std::this_thread::sleep_for(milliseconds(20));
      runtime.send(0, 2);
    }));
    EXPECT_EQ(second.wait_for(std::chrono::seconds(5)), std::future_status::ready);
    runtime.finish();
  });
}

// After many quick barriers the root's own thread is expected to listen, and then does not.
TEST_P(Api, PassesATriggerOnWhileABriskProgramStaysAway) {
  LocalRun{.nodes = 2, .mode = GetParam()}([](Runtime& runtime) {
    const Barrier step = runtime.barrier("step");
    auto quickest = std::chrono::steady_clock::duration::max();
    for (std::uint64_t generation = 1; generation <= 500; ++generation) {
      const bool away = generation % 100 == 0;
      if (away && runtime.node() == 1) std::this_thread::sleep_for(milliseconds(5));
      const auto arrived = std::chrono::steady_clock::now();
      step.arrive(generation - 1);
      if (away && runtime.node() == 0) std::this_thread::sleep_for(milliseconds(150));
      runtime.wait(step.triggered(generation - 1));
      if (away) quickest = std::min(quickest, std::chrono::steady_clock::now() - arrived);
    }
    EXPECT_TRUE(runtime.node() == 0 || quickest < milliseconds(20));
  });
}

TEST_P(Api, RefusesNamesPastTheLimits) {
  LocalRun{.nodes = 2, .mode = GetParam()}([](Runtime& runtime) {
    if (runtime.node() == 1) return;
    const BarrierOptions elsewhere{.members = {{1, 1}}};
    for (int i = 0; i < 16'384; ++i) {
      runtime.op(std::to_string(i));
      runtime.barrier(std::to_string(i), elsewhere);
    }
    EXPECT_THAT([&] { runtime.op("more"); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("16384 names of ops")));
    EXPECT_THAT([&] { runtime.barrier("more"); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("16384 barriers")));
    runtime.barrier("7", elsewhere);
    runtime.wait(runtime.spawn(runtime.op("7"), {}, [] {}));
  });
}

TEST_P(Api, AnArrivalTooFarAheadFailsTheRun) {
  LocalRun{.nodes = 2, .mode = GetParam()}([](Runtime& runtime) {
    const Barrier step = runtime.barrier("step", {.first_generation = 5});
    step.arrive(5 + (1U << 20) - 1);
    if (runtime.node() == 1) step.arrive(5 + (1U << 20));
    EXPECT_THAT(failure_of([&] { runtime.wait(step.triggered(5)); }),
                HasSubstr("node 1 arrived at generation 1048581"));
  });
}

TEST(Barriers, EverySubscriberReadsTheSameWinner) {
  std::mutex mutex;
  std::vector<Winner> winners;
  LocalRun{.nodes = 9}([&](Runtime& runtime) {
    const Barrier step = runtime.barrier("step", {.members = {{2, 3}, {6, 8}}});
    const Event start = runtime.start();
    const std::uint32_t node = runtime.node();
    if (node == 2 || node == 3 || node >= 6) {
      step.arrive(0, runtime.spawn(runtime.op("work"), start, [&] {
        if (node == 7) std::this_thread::sleep_for(milliseconds(500));
      }));
    }
    if (node == 5) std::this_thread::sleep_for(milliseconds(800));
    runtime.wait(step.triggered(0));
    {
      const std::lock_guard lock(mutex);
      winners.push_back(step.winner(0));
    }
    runtime.finish();
  });
  ASSERT_EQ(winners.size(), 9);
  EXPECT_THAT(winners, testing::Each(winners[0]));
  EXPECT_EQ(winners[0].node, 7);
  EXPECT_THAT(winners[0].ready_last, ElementsAre(7));
}

TEST(Barriers, NodesThatDisagreeFailInsteadOfHanging) {
  LocalRun{.nodes = 3}([](Runtime& runtime) {
    const Barrier step =
        runtime.barrier("step", {.arrivals_per_node = runtime.node() == 2 ? 2U : 1});
    step.arrive(0);
    EXPECT_THAT(failure_of([&] { runtime.wait(step.triggered(0)); }), HasSubstr("other options"));
  });
}

TEST(Barriers, TwoTreesWithOneNameFailTheRun) {
  LocalRun{.nodes = 2}([](Runtime& runtime) {
    const auto use = [&] {
      runtime.barrier("row", {.members = {{runtime.node(), runtime.node()}}});
      runtime.finish();
    };
    EXPECT_THAT(failure_of(use), HasSubstr("other options"));
  });
}

TEST(Barriers, RefusesMisuse) {
  LocalRun{.nodes = 2}([](Runtime& runtime) {
    EXPECT_THROW(runtime.barrier(""), std::invalid_argument);
    EXPECT_THROW(runtime.barrier("far", {.members = {{0, 2}}}), std::invalid_argument);
    EXPECT_THROW(runtime.send(2, 0), std::invalid_argument);
    const Barrier other = runtime.barrier("one", {.members = {{1, 1}}, .values = 1});
    EXPECT_THROW(other.arrive(0), std::invalid_argument);
    runtime.finish();
  });
}

}  // namespace
}  // namespace lastin
