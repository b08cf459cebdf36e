// Node 3 is last in every step. Nodes 0 and 1 say when they have arrived in every fifth.
#include <lastin/lastin.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <thread>

int main() {
  using namespace std::chrono_literals;
  lastin::Runtime runtime;
  const unsigned me = runtime.node();
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op work = runtime.op(me == 3 ? "solve" : "advect");
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < 18; ++n) {
    const lastin::Event done =
        runtime.spawn(work, {}, [me] { std::this_thread::sleep_for(me == 3 ? 200ms : 5ms); });
    step.arrive(n, done);
    runtime.wait(done);
    if (me < 2 && n % 5 == 0 && n > 0) dprintf(1, "%u %d\n", me, getpid());
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
