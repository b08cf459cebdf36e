// Every node arrives at many generations without waiting, and node 1 begins last.
#include "lastin/lastin.hpp"

int main() {
  constexpr std::uint64_t kSteps = 300'000;
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  runtime.wait(runtime.start());
  for (std::uint32_t node = 0; runtime.node() == 1 && node < runtime.nodes(); ++node) {
    if (node != 1) runtime.wait(runtime.receive(node, 0));
  }
  for (std::uint64_t generation = 0; generation < kSteps; ++generation) step.arrive(generation);
  if (runtime.node() != 1) runtime.send(1, 0);
  runtime.wait(step.triggered(kSteps - 1));
  runtime.finish();
}
