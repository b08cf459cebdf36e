// In step 60 all nodes lose a second on their own threads, each 20 ms more than the one before. A
// halo releases an op that unpacks it, or in the control the thread waits for it.
#include <chrono>
#include <cstdlib>
#include <thread>

#include "lastin/lastin.hpp"

int main(int /*argc*/, char** argv) {
  using namespace std::chrono;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op unpack = runtime.op("unpack");
  const std::uint32_t self = runtime.node();
  const std::uint32_t nodes = runtime.nodes();
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < 80; ++n) {
    lastin::Event halo = runtime.receive((self + nodes - 1) % nodes, n);
    if (!control) halo = runtime.spawn(unpack, halo, [] {});
    std::this_thread::sleep_for(n == 60 ? 1000ms + self * 20ms : 10ms);
    runtime.send((self + 1) % nodes, n);
    runtime.wait(halo);
    step.arrive(n);
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
