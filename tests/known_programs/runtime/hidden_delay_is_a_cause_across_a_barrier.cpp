// A step has a sum and then its own barrier, or in the control only that. In every tenth, `advect`
// takes 1 s more on node 1, which says so early on.
#include <lastin/lastin.hpp>

#include <chrono>
#include <cstdio>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono_literals;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step"),
                        first = control ? step : runtime.barrier("sum");
  const lastin::Op advect = runtime.op("advect"), correct = runtime.op("correct");
  lastin::Event go = runtime.start();
  for (std::uint64_t n = 0; n < 35; ++n) {
    const bool late = n % 10 == 0 && n > 0 && runtime.node() == 1;
    first.arrive(n, runtime.spawn(advect, go, [late] {
      std::this_thread::sleep_for(30ms);
      if (late) dprintf(1, "late\n");
      std::this_thread::sleep_for(late ? 1170ms : 170ms);
    }));
    if (!control)
      step.arrive(
          n, runtime.spawn(correct, first.triggered(n), [] { std::this_thread::sleep_for(1ms); }));
    runtime.wait(go = step.triggered(n));
  }
  runtime.finish();
}
