// lastin watch
#include <fmt/format.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <thread>

#include "cli/commands.h"
#include "cli/reading.h"
#include "query/live/run_watch.h"
#include "query/read/escape.h"
#include "store/reader/status.h"

namespace lastin::cli {
namespace {

struct WatchFlags : Reading {
  double stalled_s = 60;
  double slower_percent = 25;
  std::string exec;
};

// The line goes to its input, and never into a shell's words.
void feed_command(const std::string& command, const std::string& line) {
  FILE* const input = popen(command.c_str(), "we");  // NOLINT(cert-env33-c): the user's own.
  // It need not read that.
  const auto before = std::signal(SIGPIPE, SIG_IGN);
  if (input != nullptr) std::fputs(line.c_str(), input), std::fflush(input);
  if (input == nullptr || pclose(input) != 0)
    fmt::print(stderr, "lastin: the command of --exec failed for: {}", line);
  std::signal(SIGPIPE, before);
}

void tell_event(const WatchFlags& flags, const query::Json& event) {
  if (event.is_null()) return;
  const std::string line = (flags.json ? query::dump(event) : query::text_of(event["text"])) + '\n';
  flags.exec.empty() ? print(line) : feed_command(flags.exec, line);
}

// Only the first agent could tell of a hang.
bool is_first_host_heard(Channel& channel, const std::vector<Progress>& logs) {
  const auto open = std::ranges::find_if(
      logs, [](const Progress& one) { return one.log.info.root == NodeId{0} && !one.over; });
  return open == logs.end() || is_root_heard(channel, open->log);
}

int run_watch(WatchFlags& flags) {
  Reader& reader = flags.reader();
  const RunInfo run = reader.find_run(flags.run).info;
  flags.run = fmt::format("{}@{}", run.name, to_hex(run.id));
  const Nanos stalled_ns = std::llround(flags.stalled_s * 1e9);
  // The chosen steps may be found only after a long set-up, in which a hang must be told.
  const bool chosen = flags.component || flags.step_at;
  query::RunWatch watch(
      reader, run, {stalled_ns, flags.slower_percent}, [&, told = false]() mutable {
        try {
          return flags.main_source();
        } catch (const NotFound& lack) {
          if (chosen && !std::exchange(told, true))
            fmt::print(stderr, "lastin: so far, {}\n", query::printable(lack.what()));
          throw;
        }
      });
  const std::unique_ptr<Channel> channel = connect_to(flags.store)();
  LocalTime first_host_heard = channel->now();
  for (bool was_blind = false;; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    std::string blind;
    try {
      const std::vector<Progress> logs = reader.barriers(run.id).at_least(blind);
      tell_event(flags, watch.new_hang());
      tell_event(flags, watch.new_slowdown());
      if (logs.empty() || !blind.empty() ? reader.find_run(flags.run).note.has_value()
                                         : std::ranges::all_of(logs, &Progress::over)) {
        if (chosen) flags.main_source();  // Or else the name was wrong, and no pace was watched.
        return 0;
      }
      if (!run.mpi || is_first_host_heard(*channel, logs)) {
        first_host_heard = channel->now();
      } else if (channel->now() - first_host_heard >= stalled_ns) {
        blind = "the agent on rank 0's host is silent (paused, cut off or dead)";
      }
      for (const Progress& log : logs) {
        if (log.silent_ns) blind = log.pending_reason().text;
      }
    } catch (const Unsure& error) {
      blind = error.what();
    }
    if (!std::exchange(was_blind, !blind.empty()) && was_blind) {
      const std::string text = fmt::format("Run {} cannot be followed: {}.", run.name, blind);
      tell_event(flags, {{"kind", "silence"}, {"run", run.name}, {"text", query::printable(text)}});
    }
  }
}

}  // namespace

Action define_watch(CLI::App& command) {
  const auto flags = std::make_shared<WatchFlags>();
  add_store_options(command, flags->store);
  add_run_option(command, flags->run);
  add_step_options(command, *flags);
  const std::map<std::string, double> units{{"s", 1}, {"m", 60}, {"h", 3'600}};
  command
      .add_option("--stalled", flags->stalled_s,
                  "Tell of a hang that has lasted so long, such as 90s or 5m (default: 60s)")
      ->type_name("TIME")
      ->transform(CLI::AsNumberWithUnit(units).description(""))
      ->check(CLI::Range(0.0, 1e6).description(""));
  command
      .add_option("--slower", flags->slower_percent,
                  "Tell of steps that stay so much slower than usual (default: 25)")
      ->type_name("PERCENT")
      ->check(CLI::Range(1.0, 1e6).description(""));
  command.add_option("--exec", flags->exec, "Run this for each line, which is its input")
      ->type_name("COMMAND");
  add_json_flag(command, flags->json);
  return [flags] { return run_watch(*flags); };
}

}  // namespace lastin::cli
