// A run is created by the last of the bodies that it needs: that of its own previous run, and
// those that create the runs it waits for on this node. All of them precede it anyway, so being
// spawned by one adds no wait that the file does not have.
#include "replay/driver.h"

#include <fmt/format.h>

#include <algorithm>

namespace lastin {
namespace {

using WaitKind = WorkloadWait::Kind;

}  // namespace

Driver::Driver(const Workload& workload, Runtime& runtime, Stage& stage)
    : workload_(workload),
      runtime_(runtime),
      stage_(stage),
      self_(runtime.node()),
      barriers_(workload.barriers.size()) {
  std::vector<std::uint32_t> lane_of(workload.ops.size());
  for (std::uint32_t op = 0; op < workload.ops.size(); ++op) {
    if (!holds(workload.ops[op].on, self_)) continue;
    lane_of[op] = static_cast<std::uint32_t>(lanes_.size());
    lanes_.push_back({op, runtime.op(workload.ops[op].name, ""), workload.times(op, self_)});
  }
  for (Lane& lane : lanes_) connect(lane, lane_of);
}

void Driver::connect(Lane& lane, const std::vector<std::uint32_t>& lane_of) {
  const WorkloadOp& op = workload_.ops[lane.op];
  if (op.arrive) use_barrier(*op.arrive);
  for (const WorkloadWait& wait : op.after) {
    if (wait.kind == WaitKind::barrier) {
      use_barrier(wait.target);
      lane.inputs.push_back({&wait, kNoNode});
      continue;
    }
    const std::uint32_t from = workload_.source(wait, self_);
    lane.inputs.push_back({&wait, from, lane_of[wait.target]});
    if (from == self_) lanes_[lane_of[wait.target]].dependants.push_back(lane_of[lane.op]);
  }

  for (const WorkloadOp::Waiter waiter : op.waiters) {
    const WorkloadOp& other = workload_.ops[waiter.op];
    const WorkloadWait& wait = other.after[waiter.entry];
    Output output{other.on.first, other.on.last, 1, wait.tag, wait.lag, other.every};
    if (wait.kind == WaitKind::offset) {
      // Consecutive nodes have consecutive sources, round and round the op's group.
      output.stride = size_of(op.on);
      output.first +=
          (self_ + output.stride - workload_.source(wait, output.first)) % output.stride;
    } else if (wait.kind == WaitKind::same_node || wait.place != self_) {
      continue;
    }
    if (output.first <= output.last) lane.outputs.push_back(output);
  }
}

void Driver::use_barrier(std::uint32_t barrier) {
  if (barriers_[barrier]) return;
  const WorkloadBarrier& described = workload_.barriers[barrier];
  barriers_[barrier] = runtime_.barrier(described.name, {.members = {described.members}});
}

Event Driver::start() {
  const std::lock_guard lock(mutex_);
  start_ = runtime_.start();
  for (auto lane = static_cast<std::uint32_t>(lanes_.size()); lane > 0; --lane) {
    want_next_run(lane - 1);
  }
  create_runs();
  return start_;
}

void Driver::check_complete() const {
  for (const Lane& lane : lanes_) {
    if (lane.wanted && lane.next_step >= workload_.steps) continue;
    throw std::logic_error(fmt::format("the run came to a standstill: node {} never ran all of {}",
                                       self_, workload_.ops[lane.op].name));
  }
}

// The runtime can hold back a sender until its message is asked for. With a lag, that could stop
// the very step that the receiver needs to get there, so those messages are asked for early.
void Driver::want_next_run(std::uint32_t index) {
  Lane& lane = lanes_[index];
  lane.wanted = true;
  candidates_.push_back(index);
  for (Input& input : lane.inputs) {
    if (input.wait->lag == 0 || input.from == kNoNode || input.from == self_) continue;
    const std::uint64_t end = std::min(lane.next_step + input.wait->lag + 1, workload_.steps);
    for (; input.next_post < end; input.next_post += workload_.ops[lane.op].every) {
      if (workload_.awaited_step(*input.wait, input.next_post)) {
        input.posted.push_back(runtime_.receive(input.from, input.wait->tag));
      }
    }
  }
}

void Driver::create_runs() {
  while (!candidates_.empty()) {
    const std::uint32_t index = candidates_.back();
    candidates_.pop_back();
    if (can_create(lanes_[index])) create(index);
  }
}

bool Driver::can_create(const Lane& lane) const {
  if (!lane.wanted || lane.next_step >= workload_.steps) return false;
  return std::ranges::all_of(lane.inputs, [&](const Input& input) {
    if (input.from != self_) return true;
    const auto step = workload_.awaited_step(*input.wait, lane.next_step);
    return !step || *step < lanes_[input.lane].next_step;
  });
}

void Driver::create(std::uint32_t index) {
  Lane& lane = lanes_[index];
  preconditions_.push_back(lane.next_step == 0 ? start_ : lane.latest);
  for (Input& input : lane.inputs) {
    const WorkloadWait& wait = *input.wait;
    const auto step = workload_.awaited_step(wait, lane.next_step);
    if (!step) continue;
    if (input.from == kNoNode) {
      const std::uint64_t generation = *step / workload_.barriers[wait.target].every;
      preconditions_.push_back(barriers_[wait.target]->triggered(generation));
    } else if (input.from == self_) {
      const Lane& other = lanes_[input.lane];
      const std::uint64_t every = workload_.ops[other.op].every;
      if (*step + every == other.next_step) preconditions_.push_back(other.latest);
      if (*step + 2 * every == other.next_step) preconditions_.push_back(other.previous);
    } else if (input.posted.empty()) {
      preconditions_.push_back(runtime_.receive(input.from, wait.tag));
    } else {
      preconditions_.push_back(std::move(input.posted.front()));
      input.posted.pop_front();
    }
  }
  const Event after =
      preconditions_.size() == 1 ? std::move(preconditions_[0]) : runtime_.merge(preconditions_);
  preconditions_.clear();

  lane.previous = std::move(lane.latest);
  std::function<void()> body = [this, index] { stage_.spin(run(index)); };
  if (auto witness = stage_.return_witness(workload_.ops[lane.op]))
    body = [this, index, witness = std::move(witness)] { stage_.spin(run(index)); };
  lane.latest = runtime_.spawn(lane.handle, after, std::move(body), static_cast<int>(lane.op));
  lane.next_step += workload_.ops[lane.op].every;
  lane.wanted = false;
  candidates_.insert(candidates_.end(), lane.dependants.begin(), lane.dependants.end());
}

// The driver's own work comes first, so that it is part of the op's duration, not an addition.
Stage::LastSpin Driver::run(std::uint32_t index) {
  Lane& lane = lanes_[index];
  OpRun run{.op = lane.op, .begin_ns = stage_.now_ns()};
  {
    const std::lock_guard lock(mutex_);
    run.step = lane.next_step - workload_.ops[lane.op].every;
    want_next_run(index);
    create_runs();
  }
  announce(lane, run.step);
  const auto placed_ns = lane.times.delays().end_ns(run.step);
  run.placed = placed_ns.has_value();
  run.end_ns = placed_ns ? std::max(*placed_ns, run.begin_ns)
                         : run.begin_ns + lane.times.duration_ns(run.step);
  return stage_.work(run);
}

void Driver::announce(const Lane& lane, std::uint64_t step) {
  const WorkloadOp& op = workload_.ops[lane.op];
  if (op.arrive) barriers_[*op.arrive]->arrive(step / op.every);
  for (const Output& output : lane.outputs) {
    const std::uint64_t needed_in = step + output.lag;
    if (needed_in >= workload_.steps || needed_in % output.every != 0) continue;
    for (std::uint32_t node = output.first; node <= output.last; node += output.stride) {
      if (node != self_) runtime_.send(node, output.tag);
    }
  }
}

}  // namespace lastin
