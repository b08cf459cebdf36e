// Each node computes, sends a halo to the next, and works on its edge. The main thread waits for
// the edge's result through a std::future, or in the control through Runtime::wait. In every 20th
// step, `compute` takes 200 ms more on node 1.
#include <lastin/lastin.hpp>

#include <chrono>
#include <future>
#include <thread>

int main(int, char** argv) {
  using namespace std::chrono_literals;
  const bool control = std::atoi(argv[1]) != 0;
  lastin::Runtime runtime;
  const unsigned me = runtime.node(), nodes = runtime.nodes();
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op compute = runtime.op("compute"), edge = runtime.op("edge");
  std::vector<std::promise<void>> results(220);
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < results.size(); ++n) {
    std::future<void> result = results[n].get_future();
    const lastin::Event computed = runtime.spawn(compute, {}, [&, n] {
      std::this_thread::sleep_for(me == 1 && n >= 40 && n % 20 == 0 ? 205ms : 5ms);
      runtime.send((me + 1) % nodes, n);
    });
    lastin::Event done = runtime.spawn(
        edge, runtime.merge({computed, runtime.receive((me + nodes - 1) % nodes, n)}), [&, n] {
          std::this_thread::sleep_for(1ms);
          results[n].set_value();
        });
    if (control) runtime.wait(done);
    done = {};  // As if the result of spawn() had not been kept.
    result.get();
    step.arrive(n);
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
}
