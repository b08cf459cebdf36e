// Random MPI programs on 2 to 4,096 ranks under faults, with every record judged against the truth.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <bit>
#include <mutex>
#include <thread>

#include "mpi_sim/judge.h"

namespace lastin::mpi_sim {
namespace {

constexpr std::array kWeathers{Weather::calm, Weather::rough, Weather::calm, Weather::rough,
                               Weather::deadly};

struct Options {
  std::uint64_t first_seed = 0;
  std::uint64_t seeds = 360;
  std::uint32_t most_ranks = 4'096;
  unsigned threads = std::thread::hardware_concurrency();
};

// Each power of two in turn, or a size just below it.
Scenario scenario_of(std::uint64_t seed) {
  const std::uint32_t most = 2U << seed % 12;
  sim::Random random(seed);
  const auto ranks =
      static_cast<std::uint32_t>(random.chance(50) ? most : most - random.up_to(most / 2 - 1));
  return random_scenario(seed, ranks, 400'000, kWeathers[seed % kWeathers.size()]);
}

void print_row(std::string_view name, Findings& sum) {
  std::ranges::sort(sum.errors_ns);
  const Nanos median_ns = sum.errors_ns.empty() ? 0 : sum.errors_ns[sum.errors_ns.size() / 2];
  fmt::print(
      "| {} | {} | {} | {:.0f}% | {:.1f} us | {} | {} | {} | {} |\n", name, sum.generations,
      sum.dropped, 100.0 * static_cast<double>(sum.alone) / static_cast<double>(sum.generations),
      static_cast<double>(median_ns) / kMicro, sum.held_up, sum.named, sum.unknown, sum.wrong);
}

bool sweep(const Options& options) {
  std::mutex mutex;
  std::map<std::uint32_t, Findings> rows;
  Findings total;
  std::atomic<std::uint64_t> next = options.first_seed;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed < options.first_seed + options.seeds; seed = next++) {
      const Scenario scenario = scenario_of(seed);
      if (scenario.ranks > options.most_ranks) continue;
      const Findings findings = judge(scenario);
      const std::scoped_lock lock(mutex);
      rows[std::bit_ceil(scenario.ranks)].add(findings);
      total.add(findings);
      if (findings.wrong == 0) continue;
      fmt::print(stderr, "seed {}: {} wrong: {}\n  {}\n", seed, findings.wrong, describe(scenario),
                 fmt::join(findings.complaints, "\n  "));
    }
  };
  std::vector<std::jthread> workers(options.threads);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();

  fmt::print(
      "| Ranks, up to | Saved | Dropped | One rank in `ready_last` | Median `error_ns` | Held up "
      "| Named | `unknown` | Wrong |\n| --- | --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (auto& [ranks, row] : rows) print_row(std::to_string(ranks), row);
  print_row("All", total);
  return total.wrong == 0;
}

}  // namespace
}  // namespace lastin::mpi_sim

int main(int argc, char** argv) {
  CLI::App app("Judges every record of random MPI programs under faults.");
  lastin::mpi_sim::Options options;
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--seeds", options.seeds)->capture_default_str();
  app.add_option("--most-ranks", options.most_ranks, "Leave out the seeds with more");
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 1'024));
  CLI11_PARSE(app, argc, argv);
  return lastin::mpi_sim::sweep(options) ? 0 : 1;
}
