// Four threads of each node arrive, after unequal work. In the last step, node 1's slowest is late.
// Each node prints how long its team then took, in nanoseconds.
#include <algorithm>
#include <array>
#include <chrono>
#include <iostream>
#include <string>
#include <thread>
#include <vector>

#include "lastin/lastin.hpp"

int main() {
  constexpr std::uint32_t kThreads = 4;
  constexpr std::uint64_t kLastStep = 29;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step", {.arrivals_per_node = kThreads});
  runtime.wait(runtime.start());
  std::array<std::chrono::nanoseconds, kThreads> took{};
  std::vector<std::jthread> team;
  for (std::uint32_t thread = 0; thread < kThreads; ++thread) {
    team.emplace_back([&, thread] {
      for (std::uint64_t generation = 0; generation <= kLastStep; ++generation) {
        const bool late = runtime.node() == 1 && thread == kThreads - 1 && generation == kLastStep;
        const auto began = std::chrono::steady_clock::now();
        std::this_thread::sleep_for(std::chrono::milliseconds(5 + 20 * thread + (late ? 80 : 0)));
        took[thread] = std::chrono::steady_clock::now() - began;
        step.arrive(generation);
        runtime.wait(step.triggered(generation));
      }
    });
  }
  team.clear();
  runtime.finish();
  std::cout << std::to_string(runtime.node()) + " " +
                   std::to_string(std::ranges::max(took).count()) + "\n";
}
