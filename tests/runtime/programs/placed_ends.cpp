// Two nodes end an op 0 to 5 us apart in each step. Each writes to the file ends-NODE, for each
// step, two readings of the clock between which its op ended.
#include <atomic>
#include <ctime>
#include <fstream>
#include <memory>

#include "lastin/lastin.hpp"

namespace {

constexpr std::uint64_t kSteps = 800;
constexpr std::int64_t kLeadNs = 500'000;

std::int64_t now_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return now.tv_sec * 1'000'000'000 + now.tv_nsec;
}

struct End {
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;
};

}  // namespace

int main() {
  lastin::Runtime runtime;
  // The reduction gives both nodes one moment to aim at.
  const lastin::Barrier meet = runtime.barrier(
      "meet", {.values = 1, .reduce = [](double a, double b) { return std::max(a, b); }});
  const lastin::Barrier step = runtime.barrier("step");
  const lastin::Op work = runtime.op("work");
  std::vector<End> ends(kSteps);
  // An op waits for this, since an arrival that is made after its op has ended counts from then.
  std::atomic<std::uint64_t> arrivals = 0;
  runtime.wait(runtime.start());
  for (std::uint64_t n = 0; n < kSteps; ++n) {
    const auto here_ns = static_cast<double>(now_ns());
    meet.arrive(n, {}, {&here_ns, 1});
    runtime.wait(meet.triggered(n));
    const auto gap_ns = static_cast<std::int64_t>(n % 2 == runtime.node() ? n / 2 % 50 * 100 : 0);
    const auto until_ns = static_cast<std::int64_t>(meet.values(n)[0]) + kLeadNs + gap_ns;
    // The runtime frees a body once it has taken the op to be over.
    std::shared_ptr<End> end(&ends[n], [](End* over) { over->to_ns = now_ns(); });
    step.arrive(n, runtime.spawn(work, {}, [end = std::move(end), until_ns, n, &arrivals] {
      while (end->from_ns < until_ns || arrivals <= n) end->from_ns = now_ns();
    }));
    ++arrivals;
    runtime.wait(step.triggered(n));
  }
  runtime.finish();
  std::ofstream log("ends-" + std::to_string(runtime.node()));
  for (const End& end : ends) log << '[' << end.from_ns << ',' << end.to_ns << "]\n";
}
