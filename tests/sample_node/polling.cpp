// Node 1 always works longer, on its own thread. Nodes `wait` for each trigger, or poll for it and
// `nap` or `spin`. With `overlap` they first do some of the work. Each prints its time at work.
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>

#include "lastin/lastin.hpp"

int main(int /*argc*/, char** argv) {
  const std::string how = argv[1];
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  std::chrono::nanoseconds worked{};
  const auto work = [&](int ms) {
    const auto began = std::chrono::steady_clock::now();
    std::this_thread::sleep_for(std::chrono::milliseconds(ms));
    worked += std::chrono::steady_clock::now() - began;
  };
  runtime.wait(runtime.start());
  for (std::uint64_t generation = 0; generation < 60; ++generation) {
    work(runtime.node() == 1 ? 30 : 10);
    step.arrive(generation);
    const lastin::Event trigger = step.triggered(generation);
    if (how == "overlap") work(5);
    if (how == "wait") runtime.wait(trigger);
    while (!trigger.triggered()) {
      if (how != "spin") std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  }
  std::puts((std::to_string(runtime.node()) + " " + std::to_string(worked.count())).c_str());
  runtime.finish();
}
