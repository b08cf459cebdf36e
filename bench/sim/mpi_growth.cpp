// How the store and the agents' traffic grow with a simulated MPI job's communicators.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "mpi_sim/job.h"
#include "record/batch.h"
#include "record/batch_builder.h"

namespace lastin::mpi_sim {
namespace {

constexpr Nanos kStepNs = 25 * kMilli;

// Counts the bytes of the batches that the writer would ship.
struct ByteCounter final : RecordSink {
  struct Counts {
    double generations = 0;
    double walked = 0;
    double bytes = 0;
    double traffic_bytes = 0;  // That all agents sent.
  };

  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  void append(BarrierId /*barrier*/, Record /*record*/) override {
    throw std::logic_error("an agent hands over columns");
  }
  void append(BarrierId /*barrier*/, RecordColumns columns) override {
    counts.generations += static_cast<double>(columns.size());
    counts.walked += static_cast<double>(columns.walked.size());
    for (std::size_t row = 0; row < columns.size();) {
      BatchBuilder batch;
      row = batch.add(columns, row, columns.size());
      counts.bytes += static_cast<double>(encode_columns(batch.columns()).size());
    }
  }
  void drop(BarrierId /*barrier*/, Generation /*generation*/, const std::string& why) override {
    throw std::runtime_error("a record was dropped: " + why);
  }
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId /*barrier*/, Generation /*open*/, const NodeSet& /*who*/) override {}
  void silent(const Silence& /*silence*/) override {}

  Counts counts;
};

ByteCounter::Counts count_job(const Scenario& scenario) {
  const Execution execution(scenario);
  ByteCounter sink;
  Job job(execution, sink);
  if (!job.finish()) throw std::runtime_error("an agent never stopped");
  for (std::uint32_t host = 0; host < scenario.hosts(); ++host)
    sink.counts.traffic_bytes +=
        static_cast<double>(job.host(scenario.agent(host)).traffic().sent_bytes);
  return sink.counts;
}

// What the second half of a job adds, so that its start does not count.
void print_step(std::string_view name, Scenario scenario, std::uint32_t steps) {
  constexpr double kNightSteps = 864'000;
  constexpr double kCopies = 3;
  scenario.steps = steps;
  const ByteCounter::Counts first = count_job(scenario);
  scenario.steps = 2 * steps;
  const ByteCounter::Counts both = count_job(scenario);
  const auto each = [&](auto member) { return (both.*member - first.*member) / steps; };
  using Counts = ByteCounter::Counts;
  fmt::print("| {} | {} | {:.0f} | {:.1f} | {:.0f} | {:.1f} | {:.0f} |\n", name, scenario.hosts(),
             each(&Counts::generations), each(&Counts::walked), each(&Counts::bytes),
             each(&Counts::bytes) * kNightSteps * kCopies / 1e9,
             each(&Counts::traffic_bytes) / scenario.hosts());
}

Scenario sums_over(std::uint32_t ranks, std::uint32_t ranks_per_host, std::vector<Split> splits) {
  Scenario scenario{.ranks = ranks, .ranks_per_host = ranks_per_host, .splits = std::move(splits)};
  const auto sums = static_cast<std::uint32_t>(scenario.splits.size()) + 1;
  for (std::uint32_t made = 1; made < sums; ++made) {
    scenario.prologue.push_back({Verb::split, 10 * kMicro, made});
    scenario.step.push_back({Verb::allreduce, kStepNs / sums, made});
  }
  scenario.step.push_back({Verb::allreduce, kStepNs / sums});
  return scenario;
}

}  // namespace
}  // namespace lastin::mpi_sim

int main(int argc, char** argv) {
  using namespace lastin::mpi_sim;
  CLI::App app("Measures what a step of a simulated MPI job stores and sends, at 40 a second.");
  std::vector<std::uint32_t> sides;
  std::vector<std::uint32_t> hosts;
  std::uint32_t steps = 100;
  app.add_option("--grid", sides, "Sums over the rows and columns of a square, and over the world")
      ->check(CLI::Range(2, 128));
  app.add_option("--hosts", hosts, "A sum on each host, and one of 1.5 ms over the world")
      ->check(CLI::Range(2, 8'192));
  app.add_option("--steps", steps)->check(CLI::Range(1, 100'000))->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  fmt::print(
      "| Sums | Hosts | Generations a step | Walked | Bytes in one copy | A night in three, GB "
      "| Bytes that a host sends |\n");
  for (const std::uint32_t side : sides) {
    const Scenario grid = sums_over(side * side, 2 * side, {{side, false}, {side, true}});
    Scenario world = sums_over(grid.ranks, grid.ranks_per_host, {});
    world.step.assign(3, {Verb::allreduce, grid.step[0].work_ns});
    print_step("Three over the world", world, steps);
    print_step(fmt::format("A grid of {0} by {0}", side), grid, steps);
  }
  for (const std::uint32_t count : hosts) {
    Scenario scenario = sums_over(2 * count, 2, {{count}});
    scenario.fabric_ns = 1'500 * lastin::kMicro;
    print_step("One on each host", scenario, steps);
  }
}
