// What the program's own thread may count on while it does not wait.
#include <gmock/gmock.h>

#include <chrono>
#include <deque>
#include <latch>

#include "local_run.h"

namespace lastin {
namespace {

using std::chrono::steady_clock;

// A node that nobody listens for reads its mail at its next timer, 40 ms later or more.
TEST(OwnThread, ThatPollsForAMessageSoonHasIt) {
  constexpr int kRounds = 30;
  std::vector<steady_clock::duration> round_trips;
  LocalRun{.nodes = 2, .mode = {.profile = false}}([&](Runtime& runtime) {
    const Barrier step = runtime.barrier("step");
    const std::uint32_t other = 1 - runtime.node();
    runtime.wait(runtime.start());
    for (int round = 0; round < kRounds; ++round) {
      // So that node 0 has to wait, and is then left to listen for itself.
      if (runtime.node() == 1) std::this_thread::sleep_for(std::chrono::milliseconds(2));
      step.arrive(round);
      runtime.wait(step.triggered(round));
      const Event letter = runtime.receive(other, 0);
      if (runtime.node() == 1) {
        runtime.wait(letter);
        runtime.send(0, 0);
        continue;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      const auto sent = steady_clock::now();
      runtime.send(1, 0);
      while (!letter.triggered()) std::this_thread::sleep_for(std::chrono::microseconds(200));
      round_trips.push_back(steady_clock::now() - sent);
    }
  });
  std::ranges::sort(round_trips);
  EXPECT_LT(round_trips.at(kRounds * 2 / 3), std::chrono::milliseconds(40));
}

TEST(OwnThread, SpawnsBehindWhatAMessageHasReleasedAlready) {
  constexpr int kRounds = 20;
  std::deque<std::latch> busy;
  std::deque<std::latch> sent;
  for (int round = 0; round < kRounds; ++round) {
    busy.emplace_back(1);
    sent.emplace_back(1);
  }
  int in_order = 0;
  LocalRun{.nodes = 2, .mode = {.profile = false}}([&](Runtime& runtime) {
    runtime.wait(runtime.start());
    for (int round = 0; round < kRounds; ++round) {
      if (runtime.node() == 0) {
        busy[round].wait();
        runtime.send(1, 0);
        sent[round].count_down();
        continue;
      }
      std::string order;
      std::latch spawned(1);
      const Op op = runtime.op("op");
      const Event first = runtime.spawn(op, runtime.receive(0, 0), [&] { order += "first,"; });
      runtime.spawn(op, {}, [&] {
        busy[round].count_down();
        spawned.wait();
      });
      sent[round].wait();
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      const Event second = runtime.spawn(op, {}, [&] { order += "second,"; });
      spawned.count_down();
      runtime.wait(runtime.merge({first, second}));
      in_order += order == "first,second," ? 1 : 0;
    }
  });
  // A loaded kernel may deliver a datagram long after its sender has gone on.
  EXPECT_GE(in_order, kRounds * 3 / 4);
}

}  // namespace
}  // namespace lastin
