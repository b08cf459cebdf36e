// Node 1 always works longer, on its own thread. With an argument, nodes poll for each trigger.
#include <chrono>
#include <thread>

#include "lastin/lastin.hpp"

int main(int argc, char** /*argv*/) {
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  runtime.wait(runtime.start());
  for (std::uint64_t generation = 0; generation < 100; ++generation) {
    std::this_thread::sleep_for(std::chrono::milliseconds(runtime.node() == 1 ? 30 : 10));
    step.arrive(generation);
    const lastin::Event trigger = step.triggered(generation);
    if (argc == 1) runtime.wait(trigger);
    while (!trigger.triggered()) std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
  runtime.finish();
}
