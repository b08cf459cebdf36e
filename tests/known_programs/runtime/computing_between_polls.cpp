// Node 1 always works for 30 ms and the others for 10. They then do spare work until the trigger
// has come, or in the control sleep.
#include <chrono>
#include <cstdlib>
#include <thread>

#include "lastin/lastin.hpp"

int main(int /*argc*/, char** argv) {
  using namespace std::chrono;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < 100; ++n) {
    std::this_thread::sleep_for(runtime.node() == 1 ? 30ms : 10ms);
    step.arrive(n);
    for (const lastin::Event trigger = step.triggered(n); !trigger.triggered();) {
      if (control) std::this_thread::sleep_for(200us);
      for (const auto end = steady_clock::now() + 200us; !control && steady_clock::now() < end;) {
      }
    }
  }
  runtime.finish();
}
