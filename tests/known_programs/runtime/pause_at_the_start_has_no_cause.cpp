// Node 0 reads its input for a second before it starts. In the control it does so in an op, after
// the start.
#include <lastin/lastin.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono_literals;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step"), ready = runtime.barrier("ready");
  const lastin::Op advect = runtime.op("advect"), read = runtime.op("read");
  const auto read_input = [first = runtime.node() == 0] {
    std::this_thread::sleep_for(first ? 1s : 0s);
  };
  if (!control) read_input();
  lastin::Event go = runtime.start();
  if (control) {
    ready.arrive(0, runtime.spawn(read, go, read_input));
    go = ready.triggered(0);
  }
  if (runtime.node() == 2) dprintf(1, "%d\n", getpid());
  for (std::uint64_t n = 0; n < 100; ++n) {
    step.arrive(n, runtime.spawn(advect, go, [] { std::this_thread::sleep_for(10ms); }));
    runtime.wait(go = step.triggered(n));
  }
  runtime.finish();
}
