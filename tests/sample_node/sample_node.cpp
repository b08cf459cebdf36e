// A small application for the end-to-end tests: sample_node STEPS [FAULT NODE NUMBER].
//
// Each step sleeps 2 ms and sums node + step over all nodes at the barrier "step". On NODE, FAULT
// is `throw` (the op fails in step NUMBER), `quit` (exits with 0 in step NUMBER), `return`
// (returns 9 before step NUMBER), `exit` (exits with NUMBER in step 5), `linger` (the op fails in
// step 5, and the node returns NUMBER a second after the others) or `status` (exits
// with NUMBER after a clean finish). With NODE `odd`, that is every odd node. `root` is no fault:
// NODE also has a barrier to itself, named "own", and arrives there once.
#include <unistd.h>

#include <array>
#include <cstdio>
#include <lastin/lastin.hpp>
#include <optional>
#include <thread>

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  std::uint32_t node = 0;
  try {
    lastin::Runtime runtime;
    node = runtime.node();
    const bool struck =
        words.size() == 4 && (words[2] == "odd" ? node % 2 == 1 : std::stoul(words[2]) == node);
    const std::string fault = struck ? words[1] : "";
    const std::uint64_t number = fault.empty() ? 0 : std::stoull(words[3]);
    const lastin::Op work = runtime.op("work");
    const lastin::Barrier barrier = runtime.barrier("step", {.values = 1});
    std::optional<lastin::Barrier> own;
    if (fault == "root") own = runtime.barrier("own", {.members = {{node, node}}});
    lastin::Event after = runtime.start();
    if (own) runtime.spawn(work, after, [barrier = *own] { barrier.arrive(0); });
    double total = 0;
    for (std::uint64_t step = 0; step < std::stoull(words.at(0)); ++step) {
      if (fault == "return" && step == number) return 9;
      runtime.spawn(work, after, [=] {
        std::this_thread::sleep_for(std::chrono::milliseconds(2));
        if (fault == "throw" && step == number) throw std::runtime_error("the ocean boiled");
        if (fault == "quit" && step == number) _exit(0);
        if (fault == "exit" && step == 5) _exit(static_cast<int>(number));
        if (fault == "linger" && step == 5) throw std::runtime_error("the ice melted");
        barrier.arrive(step, {}, std::array{static_cast<double>(node + step)});
      });
      after = barrier.triggered(step);
      runtime.wait(after);
      total += barrier.values(step).at(0);
    }
    runtime.finish();
    std::printf("{\"node\": %u, \"nodes\": %u, \"total\": %.0f}\n", node, runtime.nodes(), total);
    return fault == "status" ? static_cast<int>(number) : 0;
  } catch (const lastin::RunFailed& failure) {
    std::printf("{\"node\": %u, \"blames\": %u}\n", node, failure.node());
    std::fprintf(stderr, "%s\n", failure.what());
    if (words.size() < 4 || words[1] != "linger" || failure.node() != node) return 7;
    std::this_thread::sleep_for(std::chrono::seconds(1));
    return std::stoi(words[3]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 8;
  }
}
