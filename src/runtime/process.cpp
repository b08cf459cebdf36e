// Waking a thread costs more than anything else that a node does, so an idle thread listens to the
// socket itself, and does the timer's and the profiler's work while it has nothing better to do.
// While all are busy, datagrams stay in the socket, unless the node is on call: only then does the
// background thread listen. Otherwise that wakes only for a timer that nobody else has seen to.
#include "runtime/process.h"

#include <sched.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "net/waker.h"
#include "runtime/node.h"
#include "runtime/patience.h"
#include "runtime/poller.h"
#include "runtime/station.h"

namespace lastin {
namespace {

constexpr int kLockSpins = 2'000;
// An idle thread looks at the socket again after this many chores, which is a few microseconds.
constexpr std::size_t kChoresAtOnce = 8;
// A node that is never idle does its chores between ops, this often at most.
constexpr Nanos kChorePeriodNs = 2 * kMilli;

NodeConfig with_workers(NodeConfig config, std::uint32_t workers) {
  config.workers = workers;
  return config;
}

class ThreadedProcess final : public Process {
 public:
  ThreadedProcess(Membership membership, std::uint32_t workers, ClockSkew skew)
      : station_(std::move(membership), skew),
        node_(with_workers(station_.node_config(), workers), station_),
        patience_(station_.nodes_on_host(), workers),
        listener_(station_.socket_descriptor(), bell_.watch().fd),
        background_(station_.socket_descriptor(), station_.timer_descriptor()) {
    if (Profiler* profiler = node_.profiler()) profiler->occupy_memory();
    station_.flush(node_);
    threads_.emplace_back([this] { keep_background(); });
    for (std::uint32_t i = 0; i < workers; ++i) threads_.emplace_back([this] { work(); });
  }
  ThreadedProcess(const ThreadedProcess&) = delete;
  ThreadedProcess& operator=(const ThreadedProcess&) = delete;
  ~ThreadedProcess() override {
    if (threads_.empty()) return;
    enter().fail(node_.config().self, "failed: it left without finishing");
    leave();
    join();
  }

  Node& enter() override {
    lock();
    return node_;
  }

  void leave() override {
    // What a body asks for waits for its return, and the flush that follows.
    if (!Scheduler::in_body()) {
      if (!listening_ && !background_listens_ && needs_listener()) station_.receive(node_);
      flush(0);
      hand_over();
    }
    mutex_.unlock();
  }

  void wait(EventState& event) override {
    lock();
    awaited_.push_back(&event);
    // A program that makes no ops would only be slowed by a worker that listens on its behalf.
    program_listens_ = !std::exchange(ran_since_wait_, false) && !has_ops();
    if (program_listens_) patience_.worked(program_resumed_, station_.now());
    if (program_listens_ && listening_) ring();
    while (!event.triggered && !node_.failure() && !node_.stopped()) {
      if (program_listens_ && !listening_) {
        waiter_listening_ = true;
        listen();
        waiter_listening_ = false;
        offer_op();
      } else {
        hand_over();
        sleep_on(changed_);
      }
    }
    awaited_.erase(std::ranges::find(awaited_, &event));
    program_resumed_ = station_.now();
    const bool in_vain = !event.triggered && !node_.failure();
    mutex_.unlock();
    if (in_vain) throw std::logic_error("the run has finished, so this event will never trigger");
  }

  void join() override {
    std::call_once(joined_, [this] {
      lock();
      program_listens_ = false;
      idle_.notify_one();
      mutex_.unlock();
      for (std::thread& thread : threads_) thread.join();
      threads_.clear();
      delivery_ = station_.finish();
    });
  }

  [[nodiscard]] Delivery delivery() const override { return delivery_; }

 private:
  // Sleeping on the lock would cost a polling node the wake-up that it polls to avoid.
  void lock() {
    for (int spin = own_cores_ ? kLockSpins : 0; spin > 0; --spin) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void sleep_on(std::condition_variable& condition) {
    std::unique_lock held(mutex_, std::adopt_lock);
    condition.wait(held);
    held.release();
  }

  void ring() { bell_.wake(); }
  [[nodiscard]] bool has_ops() { return node_.scheduler().unfinished_ops() > 0; }
  [[nodiscard]] bool worker_may_listen() { return !listening_ && (!program_listens_ || has_ops()); }
  [[nodiscard]] bool needs_listener() const {
    return node_.on_call() || std::ranges::any_of(awaited_, &EventState::by_mail);
  }

  void flush(std::size_t chores) {
    station_.flush(node_, chores);
    if (node_.failure() || node_.stopped() ||
        std::ranges::any_of(awaited_,
                            [](const EventState* event) { return event->triggered.load(); })) {
      changed_.notify_all();
      if (listening_ && (waiter_listening_ || node_.stopped())) ring();
    }
    if (node_.stopped()) idle_.notify_all();
  }

  void offer_op() {
    if (!node_.has_ready_op()) return;
    if (sleepers_ > 0) {
      idle_.notify_one();
    } else if (listening_) {
      ring();
    }
  }

  // For a thread that is about to leave the node to others.
  void hand_over() {
    offer_op();
    if (listening_) {
      if (node_.has_chores()) ring();
    } else if (sleepers_ > 0 && worker_may_listen()) {
      idle_.notify_one();
    } else if (needs_listener()) {
      let_background_listen(true);
    }
  }

  void let_background_listen(bool on) {
    if (std::exchange(background_listens_, on) != on) background_.hear_socket(on);
  }

  void work() {
    lock();
    while (!node_.stopped()) {
      if (Task* task = node_.begin_op()) {
        run(*task);
      } else if (worker_may_listen()) {
        listen();
      } else {
        if (!listening_) {
          changed_.notify_all();
        } else if (node_.has_chores()) {
          ring();
        }
        ++sleepers_;
        sleep_on(idle_);
        --sleepers_;
      }
    }
    mutex_.unlock();
  }

  void run(Task& task) {
    ran_since_wait_ = true;
    if (!needs_listener()) let_background_listen(false);
    hand_over();
    const LocalTime began = own_cores_ ? LocalTime{} : station_.now();
    mutex_.unlock();
    const LocalTime ended = Scheduler::run_body(task, station_);
    lock();
    patience_.worked(began, ended);
    node_.scheduler().announce_end(task, ended);
    if (!listening_ && has_peers_) {
      flush(0);
      station_.receive(node_);
    }
    node_.scheduler().retire(task);
    flush(0);
    if (ended - chores_done_ > kChorePeriodNs && node_.has_ready_op()) {
      station_.expire_if_due(node_);
      flush(Core::kAllChores);
      chores_done_ = ended;
    }
  }

  struct Polled {
    Poller::Ready ready;
    bool displaced = false;
  };

  Polled poll(LocalTime now, LocalTime until, int polls_per_yield) {
    for (int polls = 1;; ++polls) {
      const Poller::Ready ready = listener_.wait(0);
      const LocalTime before = std::exchange(now, station_.now());
      const bool displaced = now - before > Patience::kSliceNs;
      if (ready.socket || ready.other || displaced || now >= until) return {ready, displaced};
      if (polls % polls_per_yield == 0) sched_yield();
    }
  }

  // Does one thing: a few chores, or the wait for a datagram.
  void listen() {
    let_background_listen(false);
    if (station_.expire_if_due(node_) || node_.has_chores()) {
      flush(kChoresAtOnce);
      station_.receive(node_);
      return flush(0);
    }
    listening_ = true;
    const LocalTime now = chores_done_ = station_.now();
    const bool keen = now < patience_.poll_until();
    const LocalTime until = std::min(node_.next_timer(), patience_.poll_until());
    const int polls_per_yield = patience_.polls_per_yield();
    mutex_.unlock();
    const auto [ready, displaced] =
        keen ? poll(now, until, polls_per_yield) : Polled{listener_.wait(-1)};
    if (ready.other) bell_.clear();
    lock();
    listening_ = false;
    if (displaced) patience_.displaced(station_.now());
    const std::uint64_t work_before = node_.mesh().work_received();
    if (ready.socket) station_.receive(node_);
    if (node_.mesh().work_received() != work_before) patience_.heard_work(station_.now());
    flush(0);
  }

  void keep_background() {
    for (bool stopped = false; !stopped;) {
      const Poller::Ready ready = background_.wait(-1);
      const std::lock_guard held(mutex_);
      if (ready.other) station_.expire(node_);
      if (ready.socket) station_.receive(node_);
      // Nobody has had time for the timer, so this op is long, and walks should not wait for it.
      if (ready.other && !listening_) let_background_listen(true);
      flush(Core::kAllChores);
      offer_op();
      stopped = node_.stopped();
    }
  }

  Station station_;
  Node node_;
  const bool has_peers_ = node_.config().layout->nodes() > 1;
  Patience patience_;
  const bool own_cores_ = patience_.own_cores();
  Waker bell_;  // Wakes the listening thread.
  Poller listener_;
  Poller background_;

  std::mutex mutex_;  // Guards the station, the node and all below.
  std::condition_variable idle_;
  std::condition_variable changed_;
  std::vector<const EventState*> awaited_;
  std::size_t sleepers_ = 0;
  bool listening_ = false;
  bool waiter_listening_ = false;  // The thread that is listening now is in wait().
  bool background_listens_ = true;
  bool program_listens_ = false;  // The program's own thread does, whenever it waits.
  bool ran_since_wait_ = true;
  LocalTime chores_done_;
  LocalTime program_resumed_;

  std::once_flag joined_;
  Delivery delivery_;
  std::vector<std::thread> threads_;
};

}  // namespace

std::shared_ptr<Process> start_process(Membership membership, std::uint32_t workers,
                                       ClockSkew skew) {
  return std::make_shared<ThreadedProcess>(std::move(membership), workers, skew);
}

}  // namespace lastin
