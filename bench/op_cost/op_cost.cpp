// What the profiler adds to each op: a line of empty ops on a real node, with profiling on and off.
#include <benchmark/benchmark.h>

#include <filesystem>

#include "lastin/lastin.hpp"
#include "net/address.h"
#include "runtime/process.h"

namespace lastin {
namespace {

constexpr std::int64_t kOps = 1'000'000;

// Each op spawns the next, as in a real task graph, so that the program's own thread stays out.
class Line {
 public:
  explicit Line(Runtime& runtime)
      : runtime_(runtime), kinds_{runtime.op("a"), runtime.op("b"), runtime.op("c")} {}

  void extend() {
    if (++made_ > kOps) return runtime_.send(0, 0);
    runtime_.spawn(kinds_[made_ % kinds_.size()], {}, [this] { extend(); });
  }

 private:
  Runtime& runtime_;
  std::array<Op, 3> kinds_;
  std::int64_t made_ = 0;
};

void empty_ops(benchmark::State& state) {
  Fd socket = bind_socket(SOCK_DGRAM, loopback(), "");
  // No barrier makes a record, so collectors need not answer.
  std::array<Fd, 3> deaf;
  std::vector<std::string> collectors;
  for (Fd& listener : deaf) {
    listener = bind_socket(SOCK_STREAM, loopback(), "");
    collectors.push_back(to_string(address_of(listener)));
  }
  const std::filesystem::path folder =
      std::filesystem::temp_directory_path() / ("lastin-op-cost-" + std::to_string(getpid()));
  std::filesystem::create_directory(folder);
  Membership membership{
      .run = {.name = "op_cost", .nodes = 1},
      .addresses = {address_of(socket)},
      .socket = socket.release(),
      .key = "sixteen bytes or more",
      .settings = {
          .profile = state.range(0) != 0, .collectors = collectors, .leftover_dir = folder}};
  Runtime runtime(start_process(membership, 1));
  runtime.wait(runtime.start());
  while (state.KeepRunningBatch(kOps)) {
    Line line(runtime);
    line.extend();
    runtime.wait(runtime.receive(0, 0));
  }
  runtime.finish();
  std::filesystem::remove_all(folder);
}

BENCHMARK(empty_ops)->ArgName("profile")->Arg(0)->Arg(1)->UseRealTime()->Iterations(5 * kOps);

}  // namespace
}  // namespace lastin
