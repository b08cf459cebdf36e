#include "replay/step_timer.h"

#include <algorithm>
#include <bit>

namespace lastin {
namespace {

constexpr int kKeptBits = 11;

Nanos rounded(Nanos length_ns) {
  const auto width = static_cast<int>(std::bit_width(static_cast<std::uint64_t>(length_ns)));
  const Nanos unit = Nanos{1} << std::max(0, width - kKeptBits);
  return (length_ns + unit / 2) & -unit;
}

}  // namespace

std::uint32_t StepTimer::timing_node(const Workload& workload) {
  std::uint32_t lowest = workload.nodes;
  for (const WorkloadOp& op : workload.ops) lowest = std::min(lowest, op.on.first);
  return lowest;
}

StepTimer::StepTimer(const Workload& workload) : workload_(workload) {
  const std::uint32_t node = timing_node(workload);
  for (const WorkloadOp& op : workload.ops) {
    next_step_.push_back(holds(op.on, node) ? 0 : workload.steps);
  }
  holding_ = static_cast<std::size_t>(std::ranges::count(next_step_, 0U));
}

void StepTimer::op_ended(std::uint32_t op, std::uint64_t step, Nanos end_ns) {
  next_step_[op] = std::min(step + workload_.ops[op].every, workload_.steps);
  latest_end_ns_ = std::max(latest_end_ns_, end_ns);
  if (step != over_ || --holding_ > 0) return;
  note(*std::ranges::min_element(next_step_));
  holding_ = static_cast<std::size_t>(std::ranges::count(next_step_, over_));
}

// Steps in which the node runs nothing share the time of the one before them.
void StepTimer::note(std::uint64_t over) {
  const Nanos each_ns = (latest_end_ns_ - over_at_ns_) / static_cast<Nanos>(over - over_);
  const std::uint64_t first = std::max(over_, workload_.steps / 10);
  if (over > first) {
    counted_ += over - first;
    total_ns_ += each_ns * static_cast<Nanos>(over - first);
    counts_[rounded(each_ns)] += over - first;
  }
  over_ = over;
  over_at_ns_ = latest_end_ns_;
}

StepTimes StepTimer::times() const {
  if (counted_ == 0) return {};
  StepTimes times{.mean_ns = total_ns_ / static_cast<Nanos>(counted_)};
  std::uint64_t seen = 0;
  for (const auto& [length_ns, count] : counts_) {
    times.p99_ns = length_ns;
    seen += count;
    if (seen * 100 >= counted_ * 99) break;
  }
  return times;
}

}  // namespace lastin
