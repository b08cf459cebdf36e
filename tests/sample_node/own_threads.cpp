// own_threads CASE: programs whose own threads take part. The test that runs it builds it.
#include <chrono>
#include <cstdio>
#include <functional>
#include <latch>
#include <string_view>
#include <thread>
#include <vector>

#include "lastin/lastin.hpp"

namespace {

// In step 39, node 1's slowest thread takes 75 ms for its usual 50.
void unequal_team(lastin::Runtime& runtime) {
  constexpr std::uint32_t kThreads = 4;
  const lastin::Barrier step = runtime.barrier("step", {.arrivals_per_node = kThreads});
  runtime.wait(runtime.start());
  std::vector<std::jthread> team;
  for (std::uint32_t thread = 0; thread < kThreads; ++thread) {
    team.emplace_back([&, thread] {
      for (std::uint64_t generation = 0; generation < 45; ++generation) {
        const bool late = runtime.node() == 1 && thread == 3 && generation == 39;
        std::this_thread::sleep_for(std::chrono::milliseconds(20 + 10 * thread + (late ? 25 : 0)));
        step.arrive(generation);
        runtime.wait(step.triggered(generation));
      }
    });
  }
  team.clear();
}

// Node 1 asks for 88 MiB only after the letter that follows them. Node 0 waits on its own latch.
void latched_sender(lastin::Runtime& runtime) {
  constexpr int kLetters = 12;
  const lastin::Op ship = runtime.op("ship");
  runtime.wait(runtime.start());
  if (runtime.node() == 1) {
    runtime.wait(runtime.receive(0, 1));
    for (int letter = 1; letter < kLetters; ++letter) runtime.wait(runtime.receive(0, 0));
    return;
  }
  std::puts("started");
  std::fflush(stdout);
  const std::vector<std::byte> block(8 << 20);
  std::latch sent(1);
  std::function<void(int)> send_from = [&](int letter) {
    runtime.spawn(ship, {}, [&, letter] {
      runtime.send(1, letter == kLetters ? 1 : 0, block);
      letter == kLetters ? sent.count_down() : send_from(letter + 1);
    });
  };
  send_from(1);
  sent.wait();
}

}  // namespace

int main(int, char** argv) {
  lastin::Runtime runtime;
  std::string_view(argv[1]) == "unequal_team" ? unequal_team(runtime) : latched_sender(runtime);
  runtime.finish();
}
