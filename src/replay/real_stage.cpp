#include "replay/real_stage.h"

#include <sys/prctl.h>

#include <climits>
#include <ctime>

#include "os/fd.h"

namespace lastin {
namespace {

// A pipe takes this much in one piece, whoever else writes to it.
constexpr std::size_t kBatchArrivals = PIPE_BUF / sizeof(TrueArrival);
// A placed op wakes this early, since waking from idle can take over 100 us.
constexpr Nanos kWakeEarlyNs = 300 * kMicro;
// No sleep is this short.
constexpr Nanos kShortestSleepNs = 3 * kMicro;

Nanos machine_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * kSecond + now.tv_nsec;
}

void sleep_until(Nanos time_ns) {
  const timespec until{time_ns / kSecond, time_ns % kSecond};
  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr) == EINTR) {
  }
}

}  // namespace

RealStage::RealStage(const Workload& workload, std::uint32_t node, ReplayClock& clock,
                     bool show_steps, int truth_fd, OpLog* log)
    : workload_(workload),
      node_(node),
      clock_(clock),
      show_steps_(show_steps),
      truth_fd_(truth_fd),
      log_(log),
      last_arrivals_(truth_fd < 0 ? 0 : workload.barriers.size()),
      // The first batches differ in size, so that nodes do not all write in the same step.
      batch_limit_(1 + node % kBatchArrivals) {
  prctl(PR_SET_TIMERSLACK, 1);
  if (node == StepTimer::timing_node(workload)) timer_.emplace(workload);
}

Nanos RealStage::now_ns() {
  Nanos start_ns = clock_.start_ns.load(std::memory_order_relaxed);
  if (start_ns == 0) {
    clock_.start_ns.compare_exchange_strong(start_ns, machine_ns());
    start_ns = clock_.start_ns;
  }
  return machine_ns() - start_ns;
}

Stage::LastSpin RealStage::work(const OpRun& run) {
  const Nanos start_ns = clock_.start_ns.load(std::memory_order_relaxed);
  const WorkloadOp& op = workload_.ops[run.op];
  auto* const arrival = op.arrive && truth_fd_ >= 0 ? &last_arrivals_[*op.arrive] : nullptr;
  if (arrival != nullptr) queue_truth(*arrival);
  if (show_steps_) clock_.step.store(run.step, std::memory_order_relaxed);

  const Nanos wake_ns = run.end_ns - (run.placed ? kWakeEarlyNs : 0);
  if (!workload_.spin && wake_ns - run.begin_ns > kShortestSleepNs) sleep_until(start_ns + wake_ns);
  if (arrival != nullptr) *arrival = TrueArrival{*op.arrive, node_, run.step / op.every};
  const LastSpin last{run.end_ns, arrival != nullptr ? &(*arrival)->ready_ns : nullptr};
  // As little as possible comes between the end of a placed op's spin and its return.
  if (!run.placed) spin({run.end_ns});
  if (timer_) time_step(run, std::max(run.end_ns, now_ns()));
  if (log_ != nullptr) {
    log_->add({run.op, static_cast<std::int64_t>(run.step), start_ns + run.begin_ns,
               start_ns + std::max(run.end_ns, now_ns())});
  }
  return run.placed || arrival != nullptr ? last : LastSpin{};
}

void RealStage::spin(LastSpin spin) {
  if (spin.until_ns == 0 && spin.ended_ns == nullptr) return;
  const Nanos start_ns = clock_.start_ns.load(std::memory_order_relaxed);
  Nanos unnoted_ns = 0;
  Nanos& ended_ns = spin.ended_ns != nullptr ? *spin.ended_ns : unnoted_ns;
  // After a sleep, the code that this returns to has left the caches. Fetching it can take half a
  // microsecond, by which the op would outlast its noted end.
  const auto* const caller = static_cast<const char*>(__builtin_return_address(0));
  __builtin_prefetch(caller);
  __builtin_prefetch(caller + 64);
  do {
    ended_ns = machine_ns() - start_ns;
  } while (ended_ns < spin.until_ns);
}

std::shared_ptr<void> RealStage::return_witness(const WorkloadOp& op) {
  if (!op.arrive || truth_fd_ < 0) return nullptr;
  return {&last_arrivals_[*op.arrive], [this](std::optional<TrueArrival>* arrival) {
            // A failed run also lets go of bodies that never ran.
            if (*arrival && (*arrival)->returned_ns == 0) (*arrival)->returned_ns = now_ns();
          }};
}

void RealStage::time_step(const OpRun& run, Nanos end_ns) {
  const std::lock_guard lock(mutex_);
  timer_->op_ended(run.op, run.step, end_ns);
}

void RealStage::queue_truth(std::optional<TrueArrival>& arrival) {
  if (!arrival) return;
  const std::lock_guard lock(mutex_);
  batch_.push_back(*std::exchange(arrival, std::nullopt));
  if (batch_.size() >= batch_limit_) write_batch();
}

void RealStage::write_batch() {
  checked(TEMP_FAILURE_RETRY(write(truth_fd_, batch_.data(), batch_.size() * sizeof(TrueArrival))),
          "cannot report true arrivals");
  batch_.clear();
  batch_limit_ = kBatchArrivals;
}

void RealStage::flush_truth() {
  for (auto& arrival : last_arrivals_) queue_truth(arrival);
  if (!batch_.empty()) write_batch();
}

std::optional<StepTimes> RealStage::step_times() const {
  return timer_ ? std::optional(timer_->times()) : std::nullopt;
}

}  // namespace lastin
