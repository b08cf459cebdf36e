// An application for the end-to-end tests, which crosses 1,000 barriers in turn, five times.
#include <lastin/lastin.hpp>
#include <string>
#include <vector>

int main() {
  lastin::Runtime runtime;
  std::vector<lastin::Barrier> barriers;
  barriers.reserve(1'000);
  for (int i = 0; i < 1'000; ++i) barriers.push_back(runtime.barrier("b" + std::to_string(i)));
  const lastin::Op work = runtime.op("work");
  runtime.wait(runtime.start());
  for (std::uint64_t generation = 0; generation < 5; ++generation) {
    for (const lastin::Barrier& barrier : barriers) {
      barrier.arrive(generation, runtime.spawn(work, {}, [] {}));
      runtime.wait(barrier.triggered(generation));
    }
  }
  runtime.finish();
}
