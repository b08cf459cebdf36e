// In each step the last node gathers KIB from every other. It says when it has begun to wait for
// them.
#include <lastin/lastin.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <thread>

int main(int, char** argv) {
  const std::vector<std::byte> field(std::atoi(argv[1]) << 10);
  lastin::Runtime runtime;
  const unsigned me = runtime.node(), gatherer = runtime.nodes() - 1;
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op compute = runtime.op("compute"), unpack = runtime.op("unpack");
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < 20; ++n) {
    if (me == gatherer) {
      std::vector<lastin::Event> fields;
      for (unsigned from = 0; from < gatherer; ++from) fields.push_back(runtime.receive(from, n));
      step.arrive(n, runtime.spawn(unpack, runtime.merge(fields), [] {}));
      if (n % 5 == 0 && n > 0) dprintf(1, "%d\n", getpid());
    } else {
      step.arrive(n, runtime.spawn(compute, {}, [&, n] {
        // The fields come one after the other, so that a running gatherer keeps up.
        std::this_thread::sleep_for(std::chrono::milliseconds(100 + 200 * me / gatherer));
        runtime.send(gatherer, n, field);
      }));
    }
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
