// Steps of 2 ms. In the first 50 and then in every 200th, a new thread runs a diagnosis and waits
// for it, and then starts an output.
#include <chrono>
#include <thread>

#include "lastin/lastin.hpp"

int main() {
  using namespace std::chrono;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op work = runtime.op("work");
  const lastin::Op diagnosis = runtime.op("diagnosis");
  const lastin::Op output = runtime.op("output");
  const auto compute = [] { std::this_thread::sleep_for(2ms); };
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n <= 800; ++n) {
    lastin::Event done;
    const auto diagnose = [&] {
      runtime.wait(runtime.spawn(diagnosis, {}, [] {}));
      done = runtime.spawn(output, {}, compute);
    };
    if (n >= 50 && n % 200 != 0) {
      done = runtime.spawn(work, {}, compute);
    } else {
      std::thread(diagnose).join();
    }
    step.arrive(n, done);
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
