// How long the steps of a replay took, in bounded memory.
#pragma once

#include <map>
#include <vector>

#include "replay/workload.h"

namespace lastin {

// Of the steps after the first tenth. The percentile is right to a part in 2,000.
struct StepTimes {
  Nanos mean_ns = 0;
  Nanos p99_ns = 0;
};

// A step is over when the timing node has ended all its ops of that step and of earlier ones.
class StepTimer {
 public:
  // Node 0, or if that has no ops, the lowest node that has.
  static std::uint32_t timing_node(const Workload& workload);

  explicit StepTimer(const Workload& workload);

  // For each op run of the timing node. `end_ns` counts from the common start.
  void op_ended(std::uint32_t op, std::uint64_t step, Nanos end_ns);

  [[nodiscard]] std::uint64_t steps_over() const { return over_; }
  [[nodiscard]] StepTimes times() const;

 private:
  void note(std::uint64_t over);

  const Workload& workload_;
  std::vector<std::uint64_t> next_step_;  // By op.
  std::size_t holding_ = 0;               // The ops whose next step is `over_`.
  std::uint64_t over_ = 0;
  Nanos over_at_ns_ = 0;
  Nanos latest_end_ns_ = 0;
  std::uint64_t counted_ = 0;
  Nanos total_ns_ = 0;
  std::map<Nanos, std::uint64_t> counts_;  // By rounded length.
};

}  // namespace lastin
