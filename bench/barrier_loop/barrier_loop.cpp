// Arrives at one barrier and blocks for its trigger, over and over, as a loop of MPI_Barrier does.
// Node 0 prints a JSON object. Its times are CLOCK_MONOTONIC, which the harness can read too.
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <lastin/lastin.hpp>
#include <thread>

namespace {

std::int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

int main(int argc, char** argv) {
  std::int64_t generations = 1000;
  std::int64_t pause_us = 0;
  bool list_triggers = false;
  CLI::App app("A loop of barriers. Start it with: lastin run -n NODES -- barrier_loop");
  app.add_option("--generations", generations)->check(CLI::Range(10, 100'000'000));
  app.add_option("--pause-us", pause_us, "Sleep before each arrival");
  app.add_flag("--list-triggers", list_triggers, "Print when each generation triggered");
  CLI11_PARSE(app, argc, argv);

  lastin::Runtime runtime;
  const lastin::Barrier barrier = runtime.barrier("loop");
  runtime.wait(runtime.start());
  const std::int64_t started_ns = now_ns();

  const std::int64_t warm_up = generations / 10;
  std::int64_t warm_ns = 0;
  std::vector<std::int64_t> triggers_ns;
  for (std::int64_t generation = 0; generation < generations; ++generation) {
    if (generation == warm_up) warm_ns = now_ns();
    std::this_thread::sleep_for(std::chrono::microseconds(pause_us));
    barrier.arrive(generation);
    runtime.wait(barrier.triggered(generation));
    if (list_triggers) triggers_ns.push_back(now_ns());
  }
  const std::int64_t mean_ns = (now_ns() - warm_ns) / (generations - warm_up);
  if (runtime.node() == 0) {
    fmt::print("{{\"started_ns\": {}, \"mean_ns\": {}, \"triggers_ns\": {}}}\n", started_ns,
               mean_ns, triggers_ns);
  }
  runtime.finish();
}
