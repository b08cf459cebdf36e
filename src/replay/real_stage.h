// The stage of a node that is a real process: it sleeps or spins on the machine's own clock.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "replay/driver.h"
#include "replay/op_log.h"
#include "replay/step_timer.h"
#include "replay/truth.h"

namespace lastin {

// In memory that a machine's nodes and their launcher share.
struct ReplayClock {
  // The common start: when the machine's first op began. Zero until then.
  std::atomic<Nanos> start_ns;
  // On a line of its own, since it is written often.
  alignas(64) std::atomic<std::uint64_t> step;
};

class RealStage : public Stage {
 public:
  // Arrivals are written to the pipe `truth_fd` in batches, unless it is negative. Only a node
  // that is to `show_steps` updates the clock's step. Make the stage before the node's threads,
  // which inherit its timer slack.
  RealStage(const Workload& workload, std::uint32_t node, ReplayClock& clock, bool show_steps,
            int truth_fd, OpLog* log);

  Nanos now_ns() override;
  LastSpin work(const OpRun& run) override;
  void spin(LastSpin spin) override;
  std::shared_ptr<void> return_witness(const WorkloadOp& op) override;

  // These two are for when no op runs any more.
  void flush_truth();
  // Empty unless this is the timing node.
  [[nodiscard]] std::optional<StepTimes> step_times() const;

 private:
  void time_step(const OpRun& run, Nanos end_ns);
  void queue_truth(std::optional<TrueArrival>& arrival);
  void write_batch();

  const Workload& workload_;
  std::uint32_t node_;
  ReplayClock& clock_;
  bool show_steps_;
  int truth_fd_;
  OpLog* log_;  // Or null.
  // By barrier. An arrival waits here for its op's next run, so that noting it takes no lock.
  std::vector<std::optional<TrueArrival>> last_arrivals_;
  std::mutex mutex_;  // Guards what follows.
  std::optional<StepTimer> timer_;
  std::vector<TrueArrival> batch_;
  std::size_t batch_limit_;
};

}  // namespace lastin
