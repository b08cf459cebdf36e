// The main thread computes while an op writes in the background, and then waits for that op. In
// every 30th step node 1's computing takes 200 ms more. Its write then takes 120 ms more, which
// costs nothing, or in the control is on time.
#include <lastin/lastin.hpp>

#include <chrono>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op write = runtime.op("write");
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < 200; ++n) {
    const bool late = runtime.node() == 1 && n % 30 == 0 && n > 0;
    const lastin::Event written = runtime.spawn(
        write, {}, [&] { std::this_thread::sleep_for(late && !control ? 122ms : 2ms); });
    for (const auto until = steady_clock::now() + (late ? 210ms : 10ms);
         steady_clock::now() < until;) {
    }
    runtime.wait(written);
    step.arrive(n);
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
