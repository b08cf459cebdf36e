// Nodes are forked without exec, so they share the parsed workload and start in a moment.
#include "replay/replay.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include "base/error.h"
#include "job/launch/launch.h"
#include "job/launch/progress_line.h"
#include "job/launch/shared.h"
#include "replay/real_stage.h"

namespace lastin {
namespace {

// What a machine's nodes leave for their launcher.
struct Results {
  std::atomic<std::uint64_t> saved;
  std::atomic<std::uint64_t> dropped;
  std::atomic<std::uint64_t> undelivered;
  StepTimes times;  // Zero but on the timing node's machine.
};

// Carries the nodes' true arrivals to the file.
class TruthPipe {
 public:
  TruthPipe(const Workload& workload, const std::filesystem::path& file) : writer_(workload, file) {
    std::array<int, 2> ends{};
    checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
    read_end_ = Fd(ends[0]);
    write_end_ = Fd(ends[1]);
    fcntl(read_end(), F_SETFL, O_NONBLOCK);
    fcntl(read_end(), F_SETPIPE_SZ, 1 << 20);
  }

  [[nodiscard]] int read_end() const { return read_end_.get(); }
  [[nodiscard]] int write_end() const { return write_end_.get(); }

  // Returns whether there was anything to read. Nodes write whole arrivals, so reads get them so.
  bool drain_some() {
    const ssize_t bytes = read(read_end(), buffer_.data(), buffer_.size() * sizeof(TrueArrival));
    if (bytes <= 0) return false;
    for (std::size_t i = 0; i < bytes / sizeof(TrueArrival); ++i) writer_.add(buffer_[i]);
    return true;
  }

  void close() {
    while (drain_some()) {
    }
    writer_.close();
  }

 private:
  TruthWriter writer_;
  Fd read_end_;
  Fd write_end_;
  std::vector<TrueArrival> buffer_ = std::vector<TrueArrival>(16'384);
};

void run_node(const Workload& workload, Membership membership, RealStage& stage, Results& results) {
  const ClockSkew skew = workload.skew(raw(membership.self));
  const auto process = start_process(std::move(membership), workload.workers, skew);
  // Declared first, since ops use it until the runtime has stopped.
  std::optional<Driver> driver;
  Runtime runtime(process);
  driver.emplace(workload, runtime, stage).start();
  runtime.finish();
  driver->check_complete();

  const Delivery delivery = process->delivery();
  results.saved += delivery.saved;
  results.dropped += delivery.dropped;
  results.undelivered += delivery.undelivered;
  stage.flush_truth();
  if (const auto times = stage.step_times()) results.times = *times;
}

void add_up(Launch& launch, const Results& results, ReplayOutcome& outcome) {
  ByteWriter mine;
  mine.fixed(Delivery{results.saved, results.dropped, results.undelivered});
  mine.fixed(results.times);
  const auto reports = launch.collect(mine.str());
  if (launch.local_nodes().first == 0 && reports.size() < launch.address_table().run.hosts.size()) {
    // The run has finished, so this may only be a link that was lost.
    outcome.status = launch.any_failed() ? 1 : 0;
    outcome.failure =
        "not every host reported a clean end, so the counts are not whole; see `lastin runs`";
  }
  for (const auto& [host, report] : reports) {
    ByteReader in(report);
    const auto delivery = in.fixed<Delivery>();
    outcome.delivery.saved += delivery.saved;
    outcome.delivery.dropped += delivery.dropped;
    outcome.delivery.undelivered += delivery.undelivered;
    if (const auto times = in.fixed<StepTimes>(); times.mean_ns != 0) outcome.times = times;
  }
}

}  // namespace

ReplayOutcome replay(const Workload& workload, const RecordingOptions& recording,
                     const PlacementOptions& placement, const std::filesystem::path& truth_file,
                     const std::filesystem::path& log_folder) {
  if (placement.hosts.size() > 1 && (workload.delays.has_ends() || !truth_file.empty())) {
    throw BadInput("--truth and \"end_us\" need one machine's clock; leave out --hosts");
  }
  std::optional<TruthPipe> truth;
  if (!truth_file.empty()) truth.emplace(workload, truth_file);
  Launch launch(recording, placement, workload.nodes, workload.text_hash);
  const int truth_fd = truth ? truth->write_end() : -1;
  const Shared<ReplayClock> clock;
  const Shared<Results> results;
  const std::uint32_t shown =
      std::max(launch.local_nodes().first, StepTimer::timing_node(workload));
  ProgressLine progress("step", workload.steps);

  const auto body = [&](Membership membership) {
    const std::uint32_t node = raw(membership.self);
    close_all_but({membership.socket, membership.failure_file, truth_fd});
    prctl(PR_SET_NAME, fmt::format("lastin-n{}", node).c_str());
    OpLog log;
    RealStage stage(workload, node, *clock, node == shown, truth_fd,
                    log_folder.empty() ? nullptr : &log);
    run_node(workload, std::move(membership), stage, *results);
    if (!log_folder.empty()) log.write(log_folder / std::to_string(node));
  };
  const auto tick = [&] {
    if (truth) truth->drain_some();
    progress.update(clock->step);
  };
  const Termination ending = launch.run(body, tick, truth ? truth->read_end() : -1);

  if (truth) truth->close();
  ReplayOutcome outcome{ending.status, ending.how, workload.steps};
  if (ending.status == 0) add_up(launch, *results, outcome);
  return outcome;
}

}  // namespace lastin
