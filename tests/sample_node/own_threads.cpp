// own_threads CASE: programs whose own threads take part. The test that runs it builds it.
#include <chrono>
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

}  // namespace

int main(int, char** argv) {
  lastin::Runtime runtime;
  if (std::string_view(argv[1]) == "unequal_team") unequal_team(runtime);
  runtime.finish();
}
