// What the profiler adds to each op: a line of empty ops on a real node, with profiling on and off.
#include <benchmark/benchmark.h>

#include "lastin/lastin.hpp"
#include "probe/tasks/process.h"
#include "support/loopback_run.h"

namespace lastin {
namespace {

constexpr std::int64_t kOps = 1'000'000;

// Each op spawns the next, as in a real task graph, so that the program's own thread stays out.
// With `by_event` the next also waits for its event, which then has to be triggered.
class Line {
 public:
  Line(Runtime& runtime, bool by_event)
      : runtime_(runtime),
        by_event_(by_event),
        kinds_{runtime.op("a"), runtime.op("b"), runtime.op("c")} {}

  void start() {
    runtime_.spawn(kinds_[0], {}, [this] { extend(); });
  }

 private:
  void extend() {
    if (++made_ == kOps) return runtime_.send(0, 0);
    Event next = runtime_.spawn(kinds_[made_ % kinds_.size()], last_, [this] { extend(); });
    if (by_event_) last_ = std::move(next);
  }

  Runtime& runtime_;
  bool by_event_;
  Event last_;
  std::array<Op, 3> kinds_;
  std::int64_t made_ = 0;
};

void empty_ops(benchmark::State& state) {
  LoopbackRun run(1, {.profile = state.range(0) != 0});
  Runtime runtime(start_process(run.take(NodeId{0}), 1));
  runtime.wait(runtime.start());
  while (state.KeepRunningBatch(kOps)) {
    Line line(runtime, state.range(1) != 0);
    line.start();
    runtime.wait(runtime.receive(0, 0));
  }
  runtime.finish();
}

BENCHMARK(empty_ops)
    ->ArgNames({"profile", "by_event"})
    ->ArgsProduct({{0, 1}, {0, 1}})
    ->UseRealTime()
    ->Iterations(5 * kOps);

}  // namespace
}  // namespace lastin
