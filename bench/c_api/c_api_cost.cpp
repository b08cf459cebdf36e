// What the C API's calls cost: lastin run -n 1 -- c_api_cost
#include <benchmark/benchmark.h>

#include <cstdio>
#include <cstdlib>

#include "lastin/lastin.h"

namespace {

lastin_node* node = nullptr;  // NOLINT(*-non-const-global-variables)

void check(lastin_status status) {
  if (status == LASTIN_OK) return;
  std::fprintf(stderr, "%s\n", lastin_error());
  std::_Exit(1);
}

// With the two clock readings that the caller must make.
void report_op(benchmark::State& state) {
  lastin_op* op = nullptr;
  check(lastin_define_op(node, "op", nullptr, 0, &op));
  lastin_event event{};
  for ([[maybe_unused]] auto run : state) {
    const std::int64_t began_ns = lastin_now_ns();
    check(lastin_report_op(node, op, &event, state.thread_index(), began_ns, lastin_now_ns(),
                           &event));
  }
}
BENCHMARK(report_op)->Threads(1)->Threads(4)->Threads(16)->UseRealTime();

void send_and_receive(benchmark::State& state) {
  lastin_op* op = nullptr;
  check(lastin_define_op(node, "op", nullptr, 0, &op));
  lastin_event sent;
  lastin_event came;
  lastin_record record;
  const std::int64_t now_ns = lastin_now_ns();
  check(lastin_report_op(node, op, nullptr, LASTIN_NO_WORKER, now_ns, now_ns, &sent));
  for ([[maybe_unused]] auto run : state) {
    check(lastin_send(node, &sent, &record));
    check(lastin_receive(node, record.bytes, record.size, LASTIN_TIME_UNKNOWN, &came));
  }
  state.counters["bytes"] = record.size;
}
BENCHMARK(send_and_receive);

// An op, its arrival and the trigger, with the walks and the shipping on their own threads.
void generation(benchmark::State& state) {
  const std::uint32_t parent = 0;
  lastin_op* op = nullptr;
  lastin_barrier* barrier = nullptr;
  check(lastin_define_op(node, "op", nullptr, 0, &op));
  check(lastin_define_barrier(node, "step", &parent, 1, 0, &barrier));
  lastin_event event{};
  lastin_record record;
  std::uint64_t next = 0;
  for ([[maybe_unused]] auto run : state) {
    const std::int64_t began_ns = lastin_now_ns();
    check(lastin_report_op(node, op, &event, 0, began_ns, lastin_now_ns(), &event));
    check(lastin_arrive(barrier, next, &event, 0));
    check(lastin_trigger(barrier, next++, &record, &event));
  }
  state.counters["bytes"] = record.size;
}
BENCHMARK(generation)->Iterations(4'000);

}  // namespace

int main(int argc, char** argv) {
  benchmark::Initialize(&argc, argv);
  check(lastin_open(&node));
  check(lastin_start(node));
  benchmark::RunSpecifiedBenchmarks();
  check(lastin_close(node, nullptr));
}
