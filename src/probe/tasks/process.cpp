// Waking a thread costs more than anything else that a node does, so an idle thread listens to the
// socket itself, and does the timer's and the profiler's work while it has nothing better to do.
// While all are busy, datagrams stay in the socket, unless the node is on call: only then does the
// background thread listen. Otherwise that wakes only for a timer that nobody else has seen to.
#include "probe/tasks/process.h"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>

#include "base/helper_thread.h"
#include "base/hot_heap.h"
#include "base/prefetch.h"
#include "base/slots.h"
#include "probe/tasks/listener.h"
#include "probe/tasks/node.h"
#include "probe/tasks/program_signals.h"

namespace lastin {
namespace {

constexpr int kLockSpins = 2'000;
// An idle thread looks at the socket again after this many deferred messages, which is a few
// microseconds.
constexpr std::size_t kDeferredAtOnce = 8;
// A datagram can bring hundreds, so past this many they are all delivered, or they would pile up.
constexpr std::size_t kMostDeferred = 2'048;
// A node that is never idle delivers them between ops, this often at most.
constexpr Nanos kDeferredPeriodNs = 2 * kMilli;
// A burst of spawns looks at the socket this often, which is about how long a message takes.
constexpr Nanos kCatchUpPeriodNs = 10 * kMicro;
// Where nodes share cores, an op this long has mostly let others have the caches.
constexpr Nanos kColdAfterNs = 200 * kMicro;
// About what the stalls of a ring's entries come to, if some wait is unusual in every step.
constexpr std::size_t kRingSlotBytes = std::size_t{256} << 10;

NodeConfig config_on(const PosixHost& host, std::uint32_t workers) {
  NodeConfig config = host.node_config();
  config.workers = workers;
  // With cores of their own, nodes keep their caches, and malloc is the quicker.
  if (workers_per_core(host.nodes_on_host(), workers) > 1) open_hot_heap();
  config.crowded = workers_per_core(host.nodes_on_host(), 1) > SpinPolicy::kMostTakingTurns;
  return config;
}

void report(const Stranded& stranded) {
  if (stranded.ops == 0) return;
  fmt::print(stderr,
             "lastin: the run ended with ops that never became ready: {}, the first on node {}; "
             "look for a missing send or arrival\n",
             stranded.ops, raw(stranded.first));
}

class ThreadedProcess;

// An Event does not know its node, and may outlive it.
struct Unpolled {
  std::mutex mutex;
  std::vector<ThreadedProcess*> processes;

  // Never freed, since a Runtime may be static too.
  static Unpolled& all() {
    static auto* const only = new Unpolled;  // NOLINT(*-non-const-global-variables)
    return *only;
  }
};

class ThreadedProcess final : public Process {
 public:
  ThreadedProcess(Membership membership, std::uint32_t workers, ClockSkew skew)
      : host_(std::move(membership), skew),
        node_(config_on(host_, workers), host_, kReturnNs),
        listener_(host_, workers) {
    node_.guard([&] {
      node_.profiler()->occupy_memory();
      occupy_slots(kRingSlotBytes);
    });
    host_.flush(node_);
    try {
      threads_.reserve(workers + 1);
      threads_.push_back(start_thread([this] { keep_background(); }));
      for (std::uint32_t i = 0; i < workers; ++i)
        threads_.emplace_back([this] { work(); }, programs_stack_bytes());
      const std::lock_guard held(Unpolled::all().mutex);
      Unpolled::all().processes.push_back(this);
    } catch (const std::exception& error) {
      abandon(fmt::format("could not start: {}", describe(error)));
      throw;
    }
  }
  ThreadedProcess(const ThreadedProcess&) = delete;
  ThreadedProcess& operator=(const ThreadedProcess&) = delete;
  ~ThreadedProcess() override {
    {
      const std::lock_guard held(Unpolled::all().mutex);
      std::erase(Unpolled::all().processes, this);
    }
    abandon("failed: it left without finishing");
  }

  void expect_polling() {
    lock();
    polled_ = true;
    if (!node_.stopped()) hand_over();
    mutex_.unlock();
  }

  Node& enter() override {
    lock();
    if (!Scheduler::in_body()) signals_.note();
    return node_;
  }

  void leave() override {
    // What a body asks for waits for its return, and the flush that follows.
    if (!Scheduler::in_body()) {
      if (wants_stand_in() && !listener_.program_expected()) host_.receive(node_);
      flush(0);
      hand_over();
    }
    mutex_.unlock();
  }

  void catch_up() override {
    if (!listener_.vacant() || !has_peers_ || !has_ops()) return;
    if (const LocalTime now = host_.rough_now(); now - caught_up_ > kCatchUpPeriodNs) {
      caught_up_ = now;
      host_.receive(node_);
    }
  }

  void wait(EventState& event) override {
    lock();
    signals_.note();
    awaited_.push_back(&event);
    listener_.program_waits(has_ops());
    // After a failure too, so that the error names all that failed, and the records are safe.
    while (!event.triggered && !node_.stopped()) {
      if (listener_.left_to_program() && listener_.vacant()) {
        listen(Who::program);
        offer_op();
      } else {
        hand_over();
        sleep_on(changed_);
      }
    }
    awaited_.erase(std::ranges::find(awaited_, &event));
    listener_.program_resumes();
    const bool in_vain = !event.triggered && !node_.failure();
    mutex_.unlock();
    if (in_vain) throw std::logic_error("the run has finished, so this event will never trigger");
  }

  void join() override {
    std::call_once(joined_, [this] {
      lock();
      listener_.program_ends();
      idle_.notify_one();
      mutex_.unlock();
      for (HelperThread& thread : threads_) thread.join();
      threads_.clear();
      delivery_ = host_.finish();
      if (node_.config().self == NodeId{0} && !node_.failure()) report(node_.stranded());
    });
  }

  [[nodiscard]] Delivery delivery() const override { return delivery_; }

 private:
  using Who = Listener::Who;

  void abandon(const std::string& how) {
    if (threads_.empty()) return;
    enter().fail(node_.config().self, how);
    leave();
    join();
  }

  // Sleeping on the lock would cost a polling node the wake-up that it polls to avoid.
  void lock() {
    for (int spin = listener_.spin_policy().own_cores() ? kLockSpins : 0; spin > 0; --spin) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void sleep_on(std::condition_variable& condition) {
    std::unique_lock held(mutex_, std::adopt_lock);
    condition.wait(held);
    held.release();
  }

  // After other nodes have had the core.
  void lock_with_cold_caches() {
    constexpr std::size_t kUsualStackBytes = 2'048;
    prefetch_hot_heap();
    prefetch(this);
    prefetch(static_cast<const char*>(__builtin_frame_address(0)) - kUsualStackBytes,
             kUsualStackBytes);
    lock();
    node_.mesh().prefetch_buffers();
  }

  [[nodiscard]] bool has_ops() { return node_.scheduler().unfinished_ops() > 0; }
  [[nodiscard]] bool worker_may_listen() {
    return listener_.vacant() && (!listener_.left_to_program() || has_ops());
  }
  [[nodiscard]] bool needs_listener() const {
    return polled_ || node_.on_call() || std::ranges::any_of(awaited_, &EventState::by_mail);
  }

  [[nodiscard]] bool wants_stand_in() const {
    return listener_.vacant() && !listener_.background_stands_in() && needs_listener();
  }

  void flush(std::size_t limit) {
    host_.flush(node_, node_.mesh().undelivered() > kMostDeferred ? Core::kAllDeferred : limit);
    if (node_.stopped() || std::ranges::any_of(awaited_, [](const EventState* event) {
          return event->triggered.load();
        })) {
      changed_.notify_all();
      if (listener_.who() == Who::program || node_.stopped()) listener_.interrupt();
    }
    if (node_.stopped()) idle_.notify_all();
  }

  void offer_op() {
    if (!node_.has_ready_op()) return;
    if (sleepers_ > 0) {
      idle_.notify_one();
    } else {
      listener_.interrupt();
    }
  }

  // For a thread that is about to leave the node to others.
  void hand_over() {
    offer_op();
    if (!listener_.vacant()) {
      if (node_.has_deferred()) listener_.interrupt();
    } else if (sleepers_ > 0 && worker_may_listen()) {
      idle_.notify_one();
    } else if (wants_stand_in() && listener_.program_expected()) {
      // If it stays away after all, the timer brings the background thread in.
      host_.remind_soon();
    } else if (wants_stand_in()) {
      listener_.let_background_stand_in(true);
    }
  }

  void work() {
    lock();
    for (ProgramSignals::Version mask = 0; !node_.stopped();) {
      if (Task* task = node_.begin_op()) {
        signals_.lend(mask);
        run(*task);
        continue;
      }
      ProgramSignals::take_back(mask);
      if (worker_may_listen()) {
        listen(Who::worker);
      } else {
        if (listener_.vacant()) {
          changed_.notify_all();
        } else if (node_.has_deferred()) {
          listener_.interrupt();
        }
        ++sleepers_;
        sleep_on(idle_);
        --sleepers_;
      }
    }
    mutex_.unlock();
  }

  void run(Task& task) {
    listener_.op_begins();
    if (!needs_listener()) listener_.let_background_stand_in(false);
    hand_over();
    const LocalTime began = listener_.spin_policy().own_cores() ? LocalTime{} : host_.now();
    std::optional<OpFootprint> footprint;
    if (Profiler* const profiler = node_.profiler())
      footprint = profiler->tracer().footprint_of(task.worker, *task.kind);
    mutex_.unlock();
    const LocalTime ended = Scheduler::run_body(task, host_);
    if (footprint) footprint->prefetch_all();
    began != LocalTime{} && ended - began > kColdAfterNs ? lock_with_cold_caches() : lock();
    listener_.spin_policy().worked(began, ended);
    node_.scheduler().announce_end(task, ended);
    if (listener_.vacant() && has_peers_) {
      flush(0);
      host_.receive(node_);
    }
    node_.scheduler().retire(task);
    flush(0);
    if (ended - deferred_done_ > kDeferredPeriodNs && node_.has_ready_op()) {
      host_.expire_if_due(node_);
      flush(Core::kAllDeferred);
      deferred_done_ = ended;
    }
  }

  // Does one thing: a few deferred messages, or the wait for a datagram.
  void listen(Who who) {
    listener_.let_background_stand_in(false);
    if (host_.expire_if_due(node_) || node_.has_deferred()) {
      flush(kDeferredAtOnce);
      host_.receive(node_);
      return flush(0);
    }
    Listener::Turn turn = listener_.take(who, host_.next_timer(node_));
    deferred_done_ = turn.since;
    mutex_.unlock();
    listener_.wait(turn);
    turn.cold ? lock_with_cold_caches() : lock();
    listener_.give_up(turn);
    const std::uint64_t work_before = node_.mesh().work_received();
    turn.socket ? host_.receive(node_) : host_.receive_shared(node_);
    if (node_.mesh().work_received() != work_before)
      listener_.spin_policy().heard_work(host_.now());
    flush(0);
  }

  void keep_background() {
    for (bool stopped = false; !stopped;) {
      const Poller::Ready ready = listener_.wait_in_background();
      const std::lock_guard held(mutex_);
      if (ready.other) host_.expire(node_);
      if (ready.socket) host_.receive(node_);
      // Nobody has had time for the timer, so this op is long, and walks should not wait for it.
      if (ready.other && listener_.vacant()) listener_.let_background_stand_in(true);
      flush(Core::kAllDeferred);
      offer_op();
      stopped = node_.stopped();
    }
  }

  PosixHost host_;
  Node node_;
  const bool has_peers_ = node_.config().layout->nodes() > 1;
  Listener listener_;

  std::mutex mutex_;  // Guards the host, the node, the listener and all below.
  std::condition_variable idle_;
  std::condition_variable changed_;
  std::vector<const EventState*> awaited_;
  std::size_t sleepers_ = 0;
  LocalTime deferred_done_;
  LocalTime caught_up_{std::numeric_limits<Nanos>::min() / 2};
  bool polled_ = false;
  ProgramSignals signals_;

  std::once_flag joined_;
  Delivery delivery_;
  std::vector<HelperThread> threads_;
};

}  // namespace

void expect_polling() {
  const std::lock_guard held(Unpolled::all().mutex);
  for (ThreadedProcess* process : Unpolled::all().processes) process->expect_polling();
  Unpolled::all().processes.clear();
}

std::shared_ptr<Process> start_process(Membership membership, std::uint32_t workers,
                                       ClockSkew skew) {
  return std::make_shared<ThreadedProcess>(std::move(membership), workers, skew);
}

}  // namespace lastin
