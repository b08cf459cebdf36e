#include "sim/simulate.h"

#include <fmt/format.h>

#include <cstring>

#include "job/launch/progress_line.h"
#include "job/launch/signals.h"
#include "job/run_owner.h"
#include "net/address.h"
#include "sim/replay.h"

namespace lastin::sim {
namespace {

// In virtual time, between looks at the terminal and at signals.
constexpr Nanos kSliceNs = 10 * kMilli;

// The signal that asks the run to end, if one has come.
std::optional<int> asked_to_end(Signals& signals) {
  while (const auto caught = signals.next()) {
    const int signal = caught->signal;
    if (signal == SIGTSTP) std::raise(SIGSTOP);
    if (signal == SIGINT || signal == SIGTERM || signal == SIGHUP) return signal;
  }
  return std::nullopt;
}

ReplayOutcome play(const Workload& workload, Replay& replay) {
  Signals signals;
  ProgressLine progress("step", workload.steps);
  for (SimTime limit{}; !replay.run_until(limit); limit = limit + kSliceNs) {
    progress.update(replay.steps_over());
    if (const auto signal = asked_to_end(signals)) {
      return {128 + *signal,
              fmt::format("the run was stopped by signal {} ({})", *signal, strsignal(*signal))};
    }
  }
  return replay.outcome();
}

}  // namespace

ReplayOutcome simulate(const Workload& workload, const RecordingOptions& recording,
                       const SimulateOptions& options, const std::filesystem::path& truth_file) {
  SimulationConfig config = configure(workload, recording.settings, options.link_ns);
  config.threads = options.threads;
  std::optional<TruthWriter> truth;
  if (!truth_file.empty()) truth.emplace(workload, truth_file);

  RunSetup setup(recording);
  RunInfo run = setup.new_run();
  run.nodes = config.run.nodes;
  run.hosts = config.run.hosts;
  setup.begin(run);
  JobCollectors collectors(setup.settings(),
                           [] { return bind_socket(SOCK_STREAM, loopback(), "free a port"); });
  collectors.start(collectors.choose(run, {collectors.offer()}), run.id, setup.key(),
                   setup.settings());
  collectors.pass_on_messages();
  // One writer stands in for those of all roots.
  std::unique_ptr<Shipper> shipper;
  if (const RunSettings& settings = setup.settings(); settings.profile) {
    shipper =
        start_shipper({run, NodeId{0}, settings.collectors, setup.key(), settings.buffer_records,
                       settings.leftover_dir, kBatchRecords, nullptr, find_run_owner()});
    config.after_record = [&] { shipper->wait_for_room(); };
  }

  Replay replay(workload, config, shipper.get(), truth ? &*truth : nullptr);
  ReplayOutcome outcome = play(workload, replay);
  if (shipper) outcome.delivery = shipper->finish();
  collectors.take_lifeline();
  if (outcome.status != 0) setup.leave_note(run, outcome.failure);
  if (truth) truth->close();
  return outcome;
}

}  // namespace lastin::sim
