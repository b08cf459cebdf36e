// Plays seeded stories of the store under faults, and names each seed that breaks a promise.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <fstream>

#include "scenario.h"

int main(int argc, char** argv) {
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  std::string path;
  CLI::App app("Checks the store's promises under simulated faults.");
  app.add_option("--first", first, "The first seed");
  CLI::Option* count = app.add_option("--seeds", seeds, "How many");
  app.add_option("--history", path, "Write the seed's history here, as JSON lines")
      ->excludes(count);
  CLI11_PARSE(app, argc, argv);

  std::ofstream history;
  if (!path.empty()) history.open(path);
  lastin::store_sim::Counts counts;
  std::uint64_t failed = 0;
  for (std::uint64_t seed = first; seed < first + seeds; ++seed) {
    try {
      lastin::store_sim::play(seed, counts, path.empty() ? nullptr : &history);
    } catch (const std::exception& failure) {
      fmt::print("seed {}: {}\n", seed, failure.what());
      ++failed;
    }
  }
  fmt::print(
      "{} of {} seeds failed. {} faults ({} lost disks); {} generations saved ({} from files) "
      "and {} dropped; {} reads ({} pending, {} unsure).\n",
      failed, seeds, counts.faults, counts.disks_lost, counts.saved, counts.recovered,
      counts.dropped, counts.reads, counts.pending, counts.unsure);
  return failed == 0 ? 0 : 1;
}
