#include "probe/tasks/scheduler.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/error.h"
#include "clock/ticks.h"
#include "os/process_mark.h"
#include "probe/tasks/poll_log.h"

#include <algorithm>
#include <exception>
#include <numeric>
#include <utility>

namespace lastin {
namespace {

thread_local Task* running = nullptr;  // NOLINT(*-non-const-global-variables)

std::optional<PolledWaits> take_polled_waits(LocalTime since) {
  PollLog* const log = PollLog::of_this_thread();
  return log != nullptr ? log->take(since) : std::nullopt;
}

// Events are made a step ahead, and each would be waited for line by line.
void prefetch_all(const HotVector<EventPtr>& events) {
  constexpr std::size_t kMostEvents = 8;
  for (const EventPtr& event : std::span(events).first(std::min(events.size(), kMostEvents)))
    prefetch_event(event.get());
}

Nanos thread_age_ns() {
  const ProcessMark mark = ProcessMark::of(static_cast<pid_t>(syscall(SYS_gettid)));
  const auto ticks = static_cast<Nanos>(mark.pid_space.empty() ? 0 : mark.started_ticks);
  return MachineClock::read_ns(CLOCK_BOOTTIME) - ticks * (kSecond / sysconf(_SC_CLK_TCK));
}

}  // namespace

EventState::~EventState() {
  while (!waiters.empty()) {
    const EventPtr waiter = std::move(waiters.back());
    waiters.pop_back();
    if (waiter.use_count() > 1) continue;
    std::ranges::move(waiter->waiters, std::back_inserter(waiters));
    waiter->waiters.clear();
  }
}

const EventPtr& add_pending(std::vector<EventPtr>& events, EventPtr event) {
  if (events.size() == events.capacity()) {
    std::erase_if(events, [](const EventPtr& one) { return one->awaited == 0; });
    events.reserve(2 * events.size());
  }
  return events.emplace_back(std::move(event));
}

Scheduler::Scheduler(Core& core, Nanos return_ns)
    : core_(core),
      return_ns_(return_ns),
      tracer_(core.profiler() != nullptr ? &core.profiler()->tracer() : nullptr),
      start_(make_event()),
      workers_(core.config().workers),
      free_(workers_.size()) {
  std::iota(free_.begin(), free_.end(), 0);
  if (tracer_ != nullptr) tracer_->end_on(workers_.size() - 1);  // So as not to allocate later.
}

EventPtr Scheduler::make_event() {
  auto event = make_hot<EventState>();
  event->id = EventId{++events_};
  event->awaited = 1;
  return event;
}

void Scheduler::on_started() {
  // Polls are timed on the machine's clock, which says nothing about virtual time.
  const bool real = return_ns_ > 0;
  if (tracer_ != nullptr) {
    own_thread_.emplace(*tracer_, core_.start_origin(), real ? take_polled_waits : nullptr,
                        real ? thread_age_ns : nullptr);
  }
  release(start_, core_.start_origin());
}

void Scheduler::release(const EventPtr& event, const Origin& origin) {
  if (tracer_ != nullptr && origin.at >= event->origin.at) event->origin = origin;
  if (--event->awaited == 0) due_.push_back(event);
}

void Scheduler::await(const EventPtr& waiter, const EventPtr& event) {
  if (!event) return;
  if (!event->triggered.load(std::memory_order_relaxed)) {
    ++waiter->awaited;
    waiter->by_mail = waiter->role != EventState::Role::task && (waiter->by_mail || event->by_mail);
    event->waiters.push_back(waiter);
  } else if (tracer_ != nullptr && event->origin.at >= waiter->origin.at) {
    waiter->origin = event->origin;
  }
}

void Scheduler::before_wait(const EventState* event, bool blocks) {
  if (std::this_thread::get_id() == maker_) maker_waits_ = blocks;
  if (!own_thread_) return;
  core_.attempt([&] {
    own_thread_->wait(blocks, core_.host().now(), event != nullptr ? event->sender : std::nullopt);
    if (event != nullptr && !blocks) own_thread_->waited_for(event->origin);
  });
}

void Scheduler::after_wait(const EventState& event) {
  if (std::this_thread::get_id() == maker_) maker_waits_ = false;
  moved_ = true;
  if (own_thread_) core_.attempt([&] { own_thread_->resume(event.origin, core_.host().now()); });
}

void Scheduler::await_issuer(const EventPtr& waiter, std::uint64_t subject) {
  ++waiter->awaited;
  if (running != nullptr) return running->issued.push_back(waiter);
  await(waiter, start_);
  // An effect that still waits for an event will follow that instead.
  const bool needs_op = waiter->role == EventState::Role::effect && waiter->awaited == 1;
  const Origin* origin = &untraced_;
  if (own_thread_) {
    core_.attempt([&] { origin = &own_thread_->call(subject, needs_op, core_.host().now()); });
  }
  release(waiter, *origin);
}

EventPtr Scheduler::spawn(const char* name, Kind* kind, const EventPtr& after,
                          std::function<void()> body, int order) {
  auto task = make_hot<Task>();
  task->role = EventState::Role::task;
  task->id = EventId{++events_};
  task->precondition = after ? after->id : EventId{};
  task->name = name;
  task->kind = kind;
  task->body = std::move(body);
  task->order = order;
  ++unfinished_ops_;
  EventPtr event = std::move(task);
  await(event, after);
  // A body needs no subject, and so is spared a look at the kind.
  await_issuer(event, kind != nullptr && !in_body() ? raw(kind->id) : 0);
  return event;
}

void Scheduler::issue(std::shared_ptr<Effect> effect, std::uint64_t subject,
                      const EventPtr& after) {
  const EventPtr event = std::move(effect);
  event->role = EventState::Role::effect;
  ++waiting_effects_;
  event->precondition = after ? after->id : running != nullptr ? running->precondition : EventId{};
  await(event, after);
  if (event->by_mail) core_.change_duties(1);
  await_issuer(event, subject);
}

EventPtr Scheduler::perform(Effect& effect, const Origin& origin) {
  --waiting_effects_;
  if (effect.by_mail) core_.change_duties(-1);
  if (tracer_ == nullptr || origin.ends_op()) return effect.perform(origin);
  core_.attempt([&] { effect.origin = tracer_->as_op(origin, core_.mesh()); });
  return effect.perform(effect.origin);
}

void Scheduler::trigger(EventState& event) {
  prefetch_all(event.waiters);
  if (own_thread_) own_thread_->notice(event.origin, event.polled.load(std::memory_order_relaxed));
  event.triggered.store(true, std::memory_order_release);
  for (const EventPtr& waiter : event.waiters) {
    if (waiter->awaited > 0) release(waiter, event.origin);  // A brake may have been released.
  }
  event.waiters.clear();
}

void Scheduler::settle() {
  if (due_.empty()) return;
  for (std::size_t next = 0; next < due_.size(); ++next) {  // NOLINT(modernize-loop-convert): grows
    EventPtr event = std::move(due_[next]);
    if (event->role == EventState::Role::plain) {
      trigger(*event);
    } else if (event->role == EventState::Role::effect) {
      perform(static_cast<Effect&>(*event), event->origin);
    } else {
      released_.push_back(std::static_pointer_cast<Task>(std::move(event)));
    }
  }
  due_.clear();
  first_stage_.forget_released();
  second_stage_.forget_released();
  // Sorting allocates.
  if (!std::ranges::is_sorted(released_, {}, &Task::order))
    std::ranges::stable_sort(released_, {}, &Task::order);
  std::ranges::move(released_, std::back_inserter(ready_));
  released_.clear();
}

Task* Scheduler::begin_op() {
  if (!has_ready()) return nullptr;
  Task* task = ready_.front().get();
  task->worker = free_.front();
  free_.erase(free_.begin());
  workers_[task->worker] = std::move(ready_.front());
  ready_.pop_front();
  if (tracer_ == nullptr) return task;
  task->began = core_.host().rough_now();
  own_thread_->op_began(task->worker, *task->kind, task->origin, task->began);
  if (workers_.size() > 1) {
    core_.guard([&] { tracer_->begin_on(task->worker, *task->kind, task->began); });
  } else {
    tracer_->begin_alone(*task->kind, task->began);
  }
  return task;
}

bool Scheduler::in_body() { return running != nullptr; }

void Scheduler::enter_body(Task& task) { running = &task; }

void Scheduler::note_exception(Task& task) {
  try {
    throw;
  } catch (const std::exception& error) {
    task.error = fmt::format("failed: op \"{}\" threw: {}", task.name, describe(error));
  } catch (...) {
    task.error = fmt::format("failed: op \"{}\" threw", task.name);
  }
}

void Scheduler::leave_body(Task& task) {
  task.body = nullptr;
  running = nullptr;
}

const Origin& Scheduler::end_on(std::size_t worker, DelayedBy by) {
  if (tracer_ == nullptr) return untraced_;
  Origin& end = tracer_->end_on(worker);
  end.release.by = by;
  return end;
}

bool Scheduler::has_rested() {
  return !std::exchange(moved_, false) && !busy() && (maker_waits_ || finishing_);
}

void Scheduler::give_way(Brakes& stage) {
  for (const EventPtr& brake : stage.give_way()) release(brake, {.at = *core_.started()});
}

void Scheduler::release_brakes() {
  for (Brakes* stage : {&first_stage_, &second_stage_}) give_way(*stage);
}

void Scheduler::release_old_brakes() {
  for (Brakes* stage : {&first_stage_, &second_stage_}) {
    if (stage->lose_patience()) give_way(*stage);
  }
}

// Only ops of the braked one's name wait. Another may be what makes the receiver ask.
void Scheduler::hold_back_successors(Task& task) {
  const EventPtr brake = std::move(task.brake);
  if (!brake || brake->triggered.load(std::memory_order_relaxed)) return;
  for (const EventPtr& issued : task.issued) {
    if (!issued || issued->role != EventState::Role::task) continue;
    auto& next = static_cast<Task&>(*issued);
    // An effect that still waits may need that op, and the brake the effect.
    if (next.name == task.braked_name && (!task.braked_effect_waits || next.waiters.empty())) {
      await(issued, brake);
    } else {
      next.brake = brake;
      next.braked_name = task.braked_name;
      next.braked_effect_waits = task.braked_effect_waits;
    }
  }
}

void Scheduler::announce_end(Task& task, LocalTime ended) {
  prefetch_all(task.issued);
  prefetch_all(task.waiters);
  if (own_thread_) own_thread_->op_returned(task.worker);
  if (!task.error.empty()) return core_.fail_op(task.error);
  if (tracer_ != nullptr) {
    core_.attempt([&] {
      tracer_->record_on(task.worker, *task.kind, task.origin, std::min(task.began, ended), ended);
      own_thread_->op_ended(*task.kind, tracer_->end_on(task.worker));
    });
  }
  task.role = EventState::Role::plain;
  task.awaited = 1;
  for (EventPtr& issued : task.issued) {
    if (issued->role != EventState::Role::effect) continue;
    const bool waits = issued->awaited > 1;
    if (const EventPtr until = static_cast<Effect&>(*issued).brake()) {
      task.brake = second_stage_.add(make_event(), until);
      await(workers_[task.worker], task.brake);
      task.braked_name = task.name;
      task.braked_effect_waits = waits;
    }
    if (waits) continue;
    if (const EventPtr until =
            perform(static_cast<Effect&>(*issued), end_on(task.worker, DelayedBy::event)))
      await(workers_[task.worker], first_stage_.add(make_event(), until));
    issued = nullptr;
  }
  if (task.brake) hold_back_successors(task);
}

void Scheduler::retire(Task& task) {
  const EventPtr done = std::move(workers_[task.worker]);
  free_.push_back(task.worker);
  --unfinished_ops_;
  moved_ = true;
  if (!task.error.empty()) return;
  for (const EventPtr& issued : task.issued) {
    if (issued) release(issued, end_on(task.worker, DelayedBy::spawn));
  }
  task.issued.clear();
  // Last, so that an op which this one both spawned and precedes is put down to the event.
  if (done.use_count() > 1 || !done->waiters.empty())
    release(done, end_on(task.worker, DelayedBy::event));
  settle();
}

}  // namespace lastin
