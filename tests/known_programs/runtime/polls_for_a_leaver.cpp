// Node 1 leaves its program before it arrives. Node 0 polls for that generation, or with an
// argument waits for it.
#include <lastin/lastin.hpp>
#include <thread>

int main(int argc, char** /*argv*/) try {
  lastin::Runtime runtime;
  const lastin::Barrier step = runtime.barrier("step");
  runtime.wait(runtime.start());
  if (runtime.node() == 1) return 7;
  step.arrive(0);
  const lastin::Event done = step.triggered(0);
  if (argc > 1) runtime.wait(done);
  while (!done.triggered()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
} catch (const std::exception&) {
  return 1;
}
