// An idle worker listens to the socket itself, so that a message and the op that it releases need
// one wake-up between them, or none if the worker polls. A background thread keeps the timer, and
// listens while every worker is busy.
#include "runtime/process.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/node.h"
#include "runtime/poller.h"
#include "runtime/station.h"

namespace lastin {
namespace {

// A node that has heard nothing for this long is in no hurry, and gives its core back.
constexpr Nanos kPollNs = 100 * kMilli;
constexpr int kLockSpins = 2'000;

bool has_cores_to_itself(std::size_t nodes_on_host, std::size_t workers) {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) < 0) return false;
  const auto cores = static_cast<std::size_t>(CPU_COUNT(&allowed));
  // A launcher that binds each node to its own cores leaves it just those.
  const std::size_t shared = cores == workers ? std::thread::hardware_concurrency() : cores;
  return nodes_on_host * workers <= shared;
}

NodeConfig with_workers(NodeConfig config, std::uint32_t workers) {
  config.workers = workers;
  return config;
}

class ThreadedProcess final : public Process {
 public:
  ThreadedProcess(Membership membership, std::uint32_t workers, ClockSkew skew)
      : station_(std::move(membership), skew),
        node_(with_workers(station_.node_config(), workers), station_),
        polls_(has_cores_to_itself(station_.nodes_on_host(), workers)),
        bell_(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")),
        listener_(station_.socket_descriptor(), bell_.get(), !polls_),
        background_(station_.socket_descriptor(), station_.timer_descriptor(), !polls_) {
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
      flush();
      offer_op();
    }
    mutex_.unlock();
  }

  void wait(EventState& event) override {
    std::unique_lock held(mutex_);
    awaited_.push_back(&event);
    changed_.wait(held, [&] { return event.triggered || node_.failure() || node_.stopped(); });
    awaited_.erase(std::ranges::find(awaited_, &event));
    if (!event.triggered && !node_.failure()) {
      throw std::logic_error("the run has finished, so this event will never trigger");
    }
  }

  void join() override {
    std::call_once(joined_, [this] {
      for (std::thread& thread : threads_) thread.join();
      threads_.clear();
      delivery_ = station_.finish();
    });
  }

  [[nodiscard]] Delivery delivery() const override { return delivery_; }

 private:
  // Sleeping on the lock would cost a polling node the wake-up that it polls to avoid.
  void lock() {
    for (int spin = polls_ ? kLockSpins : 0; spin > 0; --spin) {
      if (mutex_.try_lock()) return;
    }
    mutex_.lock();
  }

  void flush() {
    station_.flush(node_);
    if (node_.failure() || node_.stopped() ||
        std::ranges::any_of(awaited_,
                            [](const EventState* event) { return event->triggered.load(); })) {
      changed_.notify_all();
    }
    if (node_.stopped() && !std::exchange(stop_told_, true)) {
      idle_.notify_all();
      eventfd_write(bell_.get(), 1);
    }
  }

  void offer_op() {
    if (!node_.has_ready_op()) return;
    if (sleepers_ > 0) {
      idle_.notify_one();
    } else if (listening_) {
      eventfd_write(bell_.get(), 1);
    }
  }

  // A polling worker is not waiting in the kernel's eyes, so the background thread must be told.
  void let_background_listen(bool on) {
    if (polls_ && std::exchange(background_listens_, on) != on) background_.hear_socket(on);
  }

  void work() {
    lock();
    while (!node_.stopped()) {
      if (Task* task = node_.begin_op()) {
        run(task);
      } else if (!listening_) {
        listen();
      } else {
        std::unique_lock held(mutex_, std::adopt_lock);
        ++sleepers_;
        idle_.wait(held);
        --sleepers_;
        held.release();
      }
    }
    mutex_.unlock();
  }

  void run(Task* task) {
    offer_op();
    if (!listening_) {
      if (sleepers_ > 0) idle_.notify_one();
      let_background_listen(true);
    }
    mutex_.unlock();
    Node::run_body(*task);
    // Before the lock, whose wait is no part of the op.
    const LocalTime ended = node_.config().profile ? station_.now() : LocalTime{};
    lock();
    node_.end_op(task, ended);
    flush();
  }

  void listen() {
    listening_ = true;
    let_background_listen(false);
    mutex_.unlock();
    Poller::Ready ready;
    if (polls_) {
      const LocalTime until = station_.now() + kPollNs;
      for (ready = listener_.wait(0); !ready.socket && !ready.other && station_.now() < until;
           ready = listener_.wait(0)) {
        sched_yield();
      }
    }
    if (!ready.socket && !ready.other) ready = listener_.wait(-1);
    eventfd_t rings = 0;
    if (ready.other) eventfd_read(bell_.get(), &rings);
    lock();
    listening_ = false;
    if (ready.socket) station_.receive(node_);
    flush();
  }

  void keep_background() {
    for (bool stopped = false; !stopped;) {
      const Poller::Ready ready = background_.wait(-1);
      const std::lock_guard held(mutex_);
      if (ready.other) station_.expire(node_);
      if (ready.socket) station_.receive(node_);
      flush();
      offer_op();
      stopped = node_.stopped();
    }
  }

  Station station_;
  Node node_;
  const bool polls_;
  Fd bell_;  // Wakes the listening worker.
  Poller listener_;
  Poller background_;

  std::mutex mutex_;  // Guards the station, the node and all below.
  std::condition_variable idle_;
  std::condition_variable changed_;
  std::vector<const EventState*> awaited_;
  std::size_t sleepers_ = 0;
  bool listening_ = false;
  bool background_listens_ = true;
  bool stop_told_ = false;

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
