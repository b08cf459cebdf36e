#include "oracle/history.h"

#include <algorithm>
#include <utility>

namespace lastin::oracle {

History::History(const Workload& workload) : workload_(workload), nodes_(workload.nodes) {
  for (OfNode& node : nodes_) node.by_op.resize(workload.ops.size());
}

void History::add(std::uint32_t node, const OpRun& run) {
  nodes_[node].by_op[run.op].push_back({run, node});
  nodes_[node].begun.emplace_back(run.op, run.step);
}

void History::seal() {
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    std::vector<const Run*>& ended = nodes_[node].ended;
    for (const auto& [op, step] : std::exchange(nodes_[node].begun, {})) {
      ended.push_back(find(node, op, step));
    }
    std::ranges::stable_sort(ended, {}, &Run::end_ns);
  }
}

const Run* History::find(std::uint32_t node, std::uint32_t op, std::uint64_t step) const {
  const std::vector<Run>& runs = nodes_[node].by_op[op];
  const std::uint64_t index = step / workload_.ops[op].every;
  return index < runs.size() && runs[index].step == step ? &runs[index] : nullptr;
}

const Run* History::find(NodeId node, OpId id) const {
  if (raw(node) >= nodes_.size()) return nullptr;
  const std::vector<const Run*>& ended = nodes_[raw(node)].ended;
  return raw(id) - 1 < ended.size() ? ended[raw(id) - 1] : nullptr;
}

const Run* History::arrival(std::uint32_t barrier, std::uint64_t generation,
                            std::uint32_t node) const {
  for (std::uint32_t index = 0; index < workload_.ops.size(); ++index) {
    const WorkloadOp& op = workload_.ops[index];
    if (op.arrive == barrier && holds(op.on, node)) return find(node, index, generation * op.every);
  }
  return nullptr;
}

std::vector<const Run*> History::arrivals(std::uint32_t barrier, std::uint64_t generation) const {
  const NodeRange members = workload_.barriers[barrier].members;
  std::vector<const Run*> runs;
  for (std::uint32_t node = members.first; node <= members.last; ++node) {
    if (const Run* run = arrival(barrier, generation, node)) runs.push_back(run);
  }
  std::ranges::stable_sort(runs, std::greater(), &Run::end_ns);
  return runs;
}

std::vector<const Run*> History::inputs(const Run& run) const {
  const WorkloadOp& op = workload_.ops[run.op];
  std::vector<const Run*> runs;
  if (run.step != 0) runs.push_back(find(run.node, run.op, run.step - op.every));
  for (const WorkloadWait& wait : op.after) {
    const auto step = workload_.awaited_step(wait, run.step);
    if (step && wait.kind != WorkloadWait::Kind::barrier) {
      runs.push_back(find(workload_.source(wait, run.node), wait.target, *step));
    }
  }
  return runs;
}

}  // namespace lastin::oracle
