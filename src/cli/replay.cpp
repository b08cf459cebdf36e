// lastin replay: runs a workload file, on real processes or in virtual time.
#include "replay/replay.h"

#include <fmt/format.h>

#include <memory>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/decimal.h"
#include "cli/fail.h"
#include "cli/options.h"
#include "sim/simulate.h"

namespace lastin::cli {
namespace {

struct ReplayArguments {
  std::filesystem::path file;
  RecordingOptions recording;
  PlacementOptions placement;
  std::filesystem::path truth_file;
  std::filesystem::path log_folder;
  bool json = false;
  bool simulate = false;
  sim::SimulateOptions simulation;
};

void print_outcome(const ReplayOutcome& outcome, const ReplayArguments& arguments) {
  const auto [saved, dropped, undelivered] = outcome.delivery;
  if (arguments.json) {
    fmt::print(
        R"({{"steps":{},"mean_step_ns":{},"p99_step_ns":{},"saved":{},"dropped":{},"undelivered":{}}})"
        "\n",
        outcome.steps, outcome.times.mean_ns, outcome.times.p99_ns, saved, dropped, undelivered);
    return;
  }
  const auto in_ms = [](Nanos length) { return static_cast<double>(length) / kMilli; };
  fmt::print("{} steps: mean {:.3f} ms, p99 {:.3f} ms.\n", outcome.steps,
             in_ms(outcome.times.mean_ns), in_ms(outcome.times.p99_ns));
  if (arguments.recording.settings.profile) {
    fmt::print("Generations: {} saved, {} dropped, {} undelivered.\n", saved, dropped, undelivered);
  }
}

int run(const ReplayArguments& arguments) {
  const Workload workload = read_workload(arguments.file);
  std::error_code absent;
  if (std::filesystem::equivalent(arguments.file, arguments.truth_file, absent)) {
    throw BadInput("--truth would overwrite the workload; give it another file");
  }
  if (!arguments.simulate && !workload.simulation.empty()) {
    throw BadInput(
        fmt::format("{}: $.simulation: real processes cannot follow this; add --simulate",
                    arguments.file.string()));
  }
  const ReplayOutcome outcome =
      arguments.simulate
          ? sim::simulate(workload, arguments.recording, arguments.simulation, arguments.truth_file)
          : replay(workload, arguments.recording, arguments.placement, arguments.truth_file,
                   arguments.log_folder);
  if (outcome.status == 0 && arguments.placement.host_index == 0) print_outcome(outcome, arguments);
  return fail(outcome.status, outcome.failure);
}

}  // namespace

Action define_replay(CLI::App& command) {
  const auto arguments = std::make_shared<ReplayArguments>();
  arguments->recording.must_record = true;
  command.add_option("FILE", arguments->file, "The workload, in JSON")->required();
  add_json_flag(command, arguments->json);
  command
      .add_option("--truth", arguments->truth_file,
                  "Write each generation's true last arrivals here")
      ->type_name("FILE");
  add_store_options(command, arguments->recording.store);
  add_recording_options(command, arguments->recording.name, arguments->recording.settings);
  add_placement_options(command, arguments->placement);
  auto* simulated =
      command.add_flag("--simulate", arguments->simulate, "Run in virtual time, in one process")
          ->excludes("--hosts", "--port");
  command
      .add_option("--op-log", arguments->log_folder, "Have each node log its ops' true times here")
      ->check(CLI::ExistingDirectory)
      ->excludes(simulated);
  add_time_option(command, "--link-us", arguments->simulation.link_ns, kMicro, 0, 1e6,
                  "Microseconds that a simulated message takes")
      ->needs(simulated);
  command
      .add_option("--threads", arguments->simulation.threads,
                  "The most threads that a simulation uses (default: one a core)")
      ->transform(without_leading_zeros)
      ->check(CLI::Range(1, 1'024))
      ->needs(simulated);
  return [arguments] { return run(*arguments); };
}

}  // namespace lastin::cli
