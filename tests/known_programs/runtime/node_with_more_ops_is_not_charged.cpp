// Each node works on four tiles of 2.5 ms in each step, but node 2 on eight. In the control it has
// four of 5 ms.
#include <lastin/lastin.hpp>

#include <chrono>
#include <thread>

int main(int, char** argv) {
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const bool loaded = runtime.node() == 2;
  const int tiles = loaded && !control ? 8 : 4;
  const std::chrono::microseconds length(loaded && control ? 5000 : 2500);
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op tile = runtime.op("tile");
  lastin::Event go = runtime.start();
  for (std::uint64_t n = 0; n < 500; ++n) {
    for (int k = 0; k < tiles; ++k)
      go = runtime.spawn(tile, go, [length] { std::this_thread::sleep_for(length); });
    step.arrive(n, go);
    runtime.wait(go = step.triggered(n));
  }
  runtime.finish();
}
