// In every 20th step node 0 writes a checkpoint, which keeps its worker for 60 ms. It does so in
// FIELDS ops.
#include <lastin/lastin.hpp>

#include <chrono>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono_literals;
  const int fields = std::atoi(argv[1]);
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op advect = runtime.op("advect"), write = runtime.op("write_field");
  lastin::Event go = runtime.start();
  for (std::uint64_t n = 0; n < 210; ++n) {
    for (int k = 0; k < fields && runtime.node() == 0 && n % 20 == 0 && n > 0; ++k)
      runtime.spawn(write, go, [fields] { std::this_thread::sleep_for(60ms / fields); });
    step.arrive(n, runtime.spawn(advect, go, [] { std::this_thread::sleep_for(10ms); }));
    runtime.wait(go = step.triggered(n));
  }
  runtime.finish();
}
