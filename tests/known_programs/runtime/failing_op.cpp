// failing_op TEXT: an op of node 1 throws that.
#include <stdexcept>

#include "lastin/lastin.hpp"

int main(int /*argc*/, char** argv) {
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op work = runtime.op("work");
  lastin::Event go = runtime.start();
  try {
    for (std::uint64_t n = 0; n < 10; ++n) {
      step.arrive(n, runtime.spawn(work, go, [&, n] {
        if (n == 5 && runtime.node() == 1) throw std::runtime_error(argv[1]);
      }));
      runtime.wait(go = step.triggered(n));
    }
    runtime.finish();
  } catch (const lastin::RunFailed&) {
    return 1;
  }
}
