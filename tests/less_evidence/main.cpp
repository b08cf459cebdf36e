// Tests the rule of comparison.h on generated MPI jobs. It ends with 1 if the rule is broken.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "less_evidence/trial.h"

namespace lastin::less_evidence {
namespace {

struct Options {
  std::uint64_t first = 0;
  std::uint64_t seeds = 64;
  std::vector<std::string> only;

  [[nodiscard]] bool wants(const std::string& check) const {
    return only.empty() || std::ranges::any_of(only, [&](const std::string& start) {
             return check.starts_with(start);
           });
  }
};

// Coupled jobs are checked apart, so that their open bugs hide nothing in others.
std::string name_of(std::uint64_t seed, std::string_view fault, std::string_view answer) {
  return fmt::format("{}/{}/{}", shape_of(seed) == Shape::coupled ? "coupled" : "single", fault,
                     answer);
}

bool sweep(const Options& options) {
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> counts;  // Compared, and broken.
  for (std::uint64_t seed = options.first; seed < options.first + options.seeds; ++seed) {
    std::fflush(stdout);
    std::optional<Trial> trial;
    for (std::size_t fault = 0; fault < kFaultNames.size(); ++fault) {
      const auto is_wanted = [&](std::string_view answer) {
        return options.wants(name_of(seed, kFaultNames.at(fault), answer));
      };
      if (std::ranges::none_of(kAnswerNames, is_wanted)) continue;
      if (!trial) trial.emplace(seed);
      for (const auto& [answer, outcome] : trial->run(static_cast<Fault>(fault))) {
        const std::string check =
            name_of(seed, kFaultNames.at(fault), kAnswerNames.at(raw(answer)));
        if (!options.wants(check)) continue;
        counts[check].first += outcome.compared;
        counts[check].second += outcome.breaches.size();
        for (const std::string& breach : outcome.breaches)
          fmt::print("BROKEN {} in seed {}, {}\n", check, seed, breach);
      }
    }
  }
  for (const auto& [check, count] : counts)
    fmt::print("{}: {} compared, {} broken\n", check, count.first, count.second);
  if (counts.empty()) throw BadInput("no check has that name");
  return std::ranges::all_of(counts, [](const auto& one) { return one.second.second == 0; });
}

}  // namespace
}  // namespace lastin::less_evidence

int main(int argc, char** argv) try {
  lastin::less_evidence::Options options;
  CLI::App app("Reads generated MPI jobs both calm and after faults, and compares the answers.");
  app.add_option("--first", options.first, "The first seed");
  app.add_option("--seeds", options.seeds, "How many");
  app.add_option("--only", options.only, "How the checks' names begin, as in single/pause/");
  CLI11_PARSE(app, argc, argv);
  std::string cache = std::filesystem::temp_directory_path() / "lastin-cache-XXXXXX";
  if (mkdtemp(cache.data()) == nullptr) throw std::system_error(errno, std::generic_category());
  setenv("XDG_CACHE_HOME", cache.c_str(),
         1);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  const bool holds = lastin::less_evidence::sweep(options);
  std::filesystem::remove_all(cache);
  return holds ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
