// Nodes 0 and 1 send a field of 1 MiB to node 2 in each step. Node 2 has spawned an op for each
// field. In the control the fields are small, and the program itself waits for node 2's answer to
// the field of eight steps before.
#include <lastin/lastin.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono_literals;
  const bool control = std::atoi(argv[1]) != 0;
  const std::vector<std::byte> field(control ? 100 : 1 << 20);
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step", {.members = {{0, 1}}});
  const lastin::Op compute = runtime.op("compute"), write = runtime.op("write");
  lastin::Event go = runtime.start();
  runtime.wait(go);
  if (runtime.node() == 2) dprintf(1, "%d\n", getpid());
  for (std::uint64_t n = 0; n < 250; ++n) {
    if (runtime.node() == 2) {
      for (const unsigned from : {0, 1}) {
        runtime.spawn(write, runtime.receive(from, n), [&, from, n] {
          std::this_thread::sleep_for(200us);
          if (control) runtime.send(from, n);
        });
      }
      continue;
    }
    if (control && n >= 8) go = runtime.merge({go, runtime.receive(2, n - 8)});
    step.arrive(n, runtime.spawn(compute, go, [&, n] {
      std::this_thread::sleep_for(20ms);
      runtime.send(2, n, field);
    }));
    runtime.wait(go = step.triggered(n));
  }
  runtime.finish();
}
