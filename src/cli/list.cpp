#include "query/commands/export/list.h"

#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "cli/commands.h"
#include "cli/reading.h"

namespace lastin::cli {
namespace {

// A follower is often started together with its run, before the barrier's first record. The wait
// is bounded, since the name may just be wrong.
query::Source await_source(Reading& reading) {
  using namespace std::chrono_literals;
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  for (bool awaited = false;; awaited = true) {
    try {
      return reading.source();
    } catch (const query::NoStepsYet& lack) {
      if (lack.has_stayed_silent)
        throw NotFound(fmt::format("the run has stayed silent, and {}", lack.what()));
      std::this_thread::sleep_for(250ms);
    } catch (const NotFound&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
      std::this_thread::sleep_for(100ms);
    } catch (const Unsure&) {
      // A new store's disks are made one by one.
      if (!awaited || std::chrono::steady_clock::now() > deadline) throw;
      std::this_thread::sleep_for(100ms);
    }
  }
}

void say_if_silent(const Progress& progress) {
  if (progress.silent_ns) fmt::print(stderr, "lastin: {}\n", progress.pending_reason().text);
}

}  // namespace

Action define_list(CLI::App& command) {
  struct Flags : Reading {
    bool chains = false;
    bool follow = false;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->required();
  add_range_options(command, flags->range);
  command.add_flag("--chains", flags->chains, "Print each generation's chains too");
  command.add_flag("--follow", flags->follow, "Wait for more, until --to or the end of the run")
      ->excludes("--step-at");
  add_json_flag(command, flags->json);
  return [flags] {
    const auto format = flags->json ? query::ListFormat::json : query::ListFormat::text;
    const query::Source source = flags->follow ? await_source(*flags) : flags->source();
    query::list(source, {flags->range, format, flags->chains, flags->follow}, print);
    if (flags->follow) say_if_silent(source.progress());
    return 0;
  };
}

}  // namespace lastin::cli
