// What the C API's calls cost: lastin run -n 1 -- c_api_cost
#include <benchmark/benchmark.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "lastin/lastin.h"

namespace {

lastin_node* node = nullptr;  // NOLINT(*-non-const-global-variables)

void check(lastin_status status) {
  if (status == LASTIN_OK) return;
  std::fprintf(stderr, "%s\n", lastin_error());
  std::_Exit(1);
}

std::vector<lastin_op*> define_ops(const std::string& prefix, std::int64_t count) {
  std::vector<lastin_op*> ops(count);
  for (std::size_t i = 0; i < ops.size(); ++i) {
    check(lastin_define_op(node, (prefix + std::to_string(i)).c_str(), nullptr, 0, &ops[i]));
  }
  return ops;
}

// With the two clock readings that the caller must make. `event` is its precondition, then its end.
void run_op(lastin_op* op, std::uint32_t worker, lastin_event& event,
            std::chrono::milliseconds length = {}) {
  const std::int64_t began_ns = lastin_now_ns();
  std::this_thread::sleep_for(length);
  check(lastin_report_op(node, op, &event, worker, began_ns, lastin_now_ns(), &event));
}

// A record is largest when that many delayed ops lie on the path behind it.
void send_and_receive(benchmark::State& state) {
  lastin_event sent{};
  run_op(define_ops("op", 1).front(), LASTIN_NO_WORKER, sent);
  for (lastin_op* op : define_ops("delayed", state.range())) {
    for (int run = 0; run < 100; ++run) run_op(op, LASTIN_NO_WORKER, sent);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));  // Until it has a baseline.
    run_op(op, LASTIN_NO_WORKER, sent, std::chrono::milliseconds(1));
  }
  lastin_event came;
  lastin_record record;
  for ([[maybe_unused]] auto run : state) {
    check(lastin_send(node, &sent, &record));
    check(lastin_receive(node, record.bytes, record.size, LASTIN_TIME_UNKNOWN, &came));
  }
  state.counters["bytes"] = record.size;
}
BENCHMARK(send_and_receive)->ArgName("delays")->Arg(0)->Arg(8)->Iterations(1'000'000);

// An op, its arrival and the trigger, with the walks and the shipping on their own threads.
void generation(benchmark::State& state) {
  static int defined = 0;
  const std::uint32_t parent = 0;
  lastin_op* const op = define_ops("op", 1).front();
  std::vector<lastin_barrier*> barriers(state.range());
  for (lastin_barrier*& barrier : barriers) {
    const std::string name = "step" + std::to_string(defined++);
    check(lastin_define_barrier(node, name.c_str(), &parent, 1, 0, &barrier));
  }
  lastin_event event{};
  lastin_record record;
  std::uint64_t turn = 0;
  for ([[maybe_unused]] auto run : state) {
    lastin_barrier* const barrier = barriers[turn % barriers.size()];
    const std::uint64_t next = turn++ / barriers.size();
    run_op(op, 0, event);
    check(lastin_arrive(barrier, next, &event, 0));
    check(lastin_trigger(barrier, next, &record, &event));
  }
  state.counters["bytes"] = record.size;
}
BENCHMARK(generation)->ArgName("barriers")->Arg(1)->Arg(100)->Iterations(4'000);

// Last, since the reports of many names go on for a while.
void report_op(benchmark::State& state) {
  const std::vector<lastin_op*> ops = define_ops("op", state.range());
  lastin_event event{};
  while (state.KeepRunningBatch(std::ssize(ops))) {
    for (lastin_op* op : ops) run_op(op, state.thread_index(), event);
  }
}
BENCHMARK(report_op)->ArgName("names")->Arg(1)->Threads(1)->Threads(4)->Threads(16)->UseRealTime();
BENCHMARK(report_op)->ArgName("names")->Arg(10'000)->UseRealTime();

}  // namespace

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  check(lastin_open(&node));
  check(lastin_start(node));
  benchmark::RunSpecifiedBenchmarks();
  check(lastin_close(node, nullptr));
}
