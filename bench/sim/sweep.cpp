// Random task graphs on 2 to 4,096 nodes under faults, with every record judged by the oracle.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <bit>
#include <mutex>
#include <thread>

#include "oracle/trial.h"

namespace lastin::oracle {
namespace {

constexpr std::uint64_t kSizeClasses = 12;

// Each power of two in turn, or a size just below it.
Json workload_of(std::uint64_t seed) {
  const std::uint32_t most = 2U << seed % kSizeClasses;
  sim::Random random(seed);
  const auto nodes =
      static_cast<std::uint32_t>(random.chance(50) ? most : most - random.up_to(most / 2 - 1));
  Json workload = random_graph(seed, nodes, std::clamp(250'000U / nodes, 150U, 1'500U));
  add_rough_conditions(workload);
  return workload;
}

struct Row {
  std::uint64_t runs = 0;
  Findings sum;

  void add(const Findings& more) {
    ++runs;
    for (const auto count : {&Findings::generations, &Findings::wrong, &Findings::arrivals,
                             &Findings::intervals, &Findings::links, &Findings::alone}) {
      sum.*count += more.*count;
    }
  }
  void print(std::string_view name) const {
    fmt::print("| {} | {} | {} | {} | {} | {} | {:.1f}% | {} |\n", name, runs, sum.generations,
               sum.arrivals, sum.intervals, sum.links,
               100.0 * static_cast<double>(sum.alone) / static_cast<double>(sum.generations),
               sum.wrong);
  }
};

bool sweep(std::uint64_t first_seed, std::uint64_t seeds, unsigned threads) {
  std::mutex mutex;
  std::map<std::uint32_t, Row> rows;
  Row total;
  bool right = true;
  std::atomic<std::uint64_t> next = first_seed;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed < first_seed + seeds; seed = next++) {
      Trial trial(workload_of(seed));
      Findings findings = trial.finish();
      if (trial.outcome().status != 0) findings.complaints.push_back(trial.outcome().failure);
      const std::scoped_lock lock(mutex);
      rows[std::bit_ceil(trial.workload().nodes)].add(findings);
      total.add(findings);
      for (const std::string& complaint : findings.complaints) {
        fmt::print(stderr, "seed {}: {}\n", seed, complaint);
        right = false;
      }
    }
  };
  std::vector<std::jthread> workers(threads);
  for (std::jthread& worker : workers) worker = std::jthread(work);
  workers.clear();

  fmt::print(
      "| Nodes, up to | Runs | Generations | Arrivals | Bounds checked | Links checked "
      "| One node in `ready_last` | Wrong |\n| --- | --- | --- | --- | --- | --- | --- | --- |\n");
  for (const auto& [nodes, row] : rows) row.print(std::to_string(nodes));
  total.print("All");
  return right;
}

}  // namespace
}  // namespace lastin::oracle

int main(int argc, char** argv) {
  CLI::App app("Judges every record of random task graphs under faults.");
  std::uint64_t first_seed = 0;
  std::uint64_t seeds = 720;
  unsigned threads = std::thread::hardware_concurrency();
  std::optional<std::uint64_t> shown;
  app.add_option("--first-seed", first_seed);
  app.add_option("--seeds", seeds)->capture_default_str();
  app.add_option("--threads", threads)->check(CLI::Range(1, 1'024));
  app.add_option("--show", shown, "Only print this seed's workload file");
  CLI11_PARSE(app, argc, argv);
  if (!shown) return lastin::oracle::sweep(first_seed, seeds, threads) ? 0 : 1;
  fmt::print("{}\n", lastin::oracle::workload_of(*shown).dump());
}
