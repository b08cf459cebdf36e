// One node's events and ops: what waits for what, and which op runs next.
#pragma once

#include <span>
#include <thread>

#include "inband/own_thread.h"
#include "job/core.h"
#include "probe/tasks/brakes.h"
#include "probe/tasks/event.h"

namespace lastin {

class Scheduler {
 public:
  Scheduler(Core& core, Nanos return_ns);

  // As in Node. It is zero in virtual time.
  [[nodiscard]] Nanos return_ns() const { return return_ns_; }

  // An event that waits for one call of release().
  EventPtr make_event();
  // Nothing that waits is affected until settle(), so this is safe to call from anywhere.
  void release(const EventPtr& event, const Origin& origin);
  void settle();

  [[nodiscard]] const EventPtr& start_event() const { return start_; }
  void on_started();

  // A null event has triggered. Inside a body, spawn() and issue() also wait for it to return.
  template <class Handle>
  EventPtr merge(std::span<const Handle> handles, EventPtr Handle::*event) {
    EventPtr merged = make_event();
    for (const Handle& handle : handles) await(merged, handle.*event);
    if (--merged->awaited == 0) trigger(*merged);
    return merged;
  }
  EventPtr spawn(const char* name, Kind* kind, const EventPtr& after, std::function<void()> body,
                 int order);
  // `subject` is as in OwnThread.
  void issue(std::shared_ptr<Effect> effect, std::uint64_t subject, const EventPtr& after);
  // A thread of the program's own is about to wait for an event, or has just done so.
  void before_wait(const EventState* event, bool blocks);
  void after_wait(const EventState& event);
  void on_finish() { finishing_ = true; }
  [[nodiscard]] bool finishing() const { return finishing_; }
  // Call at each tick: whether the program has only waited since the last. That is known only if
  // the thread that made the node waits.
  bool has_rested();

  // The first stage holds up an op's end, and the second its spawned successor too (see Effect).
  [[nodiscard]] const Brakes& first_stage() const { return first_stage_; }
  [[nodiscard]] const Brakes& second_stage() const { return second_stage_; }
  [[nodiscard]] bool holds_back() const { return first_stage_.hold() || second_stage_.hold(); }
  // For a run that would otherwise hang: both stages give way,
  void release_brakes();
  // or at each tick, one that has lost patience.
  void release_old_brakes();

  [[nodiscard]] bool has_ready() const { return !ready_.empty() && !free_.empty(); }
  [[nodiscard]] bool busy() const { return !ready_.empty() || free_.size() < workers_.size(); }
  Task* begin_op();
  // Needs no lock. Returns what `clock.now()` read when the body returned. Nothing comes between
  // the two, since a single cold page there would blur the op's end by a microsecond.
  template <class Clock>
  static LocalTime run_body(Task& task, Clock& clock) {
    enter_body(task);
    try {
      if (task.body) task.body();
    } catch (...) {
      note_exception(task);
    }
    const LocalTime ended = clock.now();
    prefetch_event(&task, sizeof task);
    leave_body(task);
    return ended;
  }
  [[nodiscard]] static bool in_body();
  // An op ends in two steps. Between them its sends and arrivals can leave, and messages that came
  // while it ran can be read, so that the ops which those release go first.
  void announce_end(Task& task, LocalTime ended);
  void retire(Task& task);
  [[nodiscard]] std::size_t unfinished_ops() const { return unfinished_ops_; }
  // With the sends and arrivals that still wait.
  [[nodiscard]] std::size_t unfinished_work() const { return unfinished_ops_ + waiting_effects_; }

 private:
  static void enter_body(Task& task);
  static void note_exception(Task& task);
  static void leave_body(Task& task);
  void await(const EventPtr& waiter, const EventPtr& event);
  void await_issuer(const EventPtr& waiter, std::uint64_t subject);
  const Origin& end_on(std::size_t worker, DelayedBy by);
  void trigger(EventState& event);
  EventPtr perform(Effect& effect, const Origin& origin);
  void give_way(Brakes& stage);
  void hold_back_successors(Task& task);

  Core& core_;
  Nanos return_ns_;
  Tracer* tracer_;  // Null with profiling off.
  std::uint64_t events_ = 0;
  std::size_t unfinished_ops_ = 0;
  std::size_t waiting_effects_ = 0;
  std::thread::id maker_ = std::this_thread::get_id();
  bool maker_waits_ = false;
  bool finishing_ = false;
  bool moved_ = false;  // An op or a thread has gone on.
  Brakes first_stage_;
  Brakes second_stage_;
  EventPtr start_;
  HotVector<EventPtr> due_;
  HotVector<std::shared_ptr<Task>> released_;
  HotDeque<std::shared_ptr<Task>> ready_;
  HotVector<EventPtr> workers_;          // The op that each has.
  HotVector<std::size_t> free_;          // The longest free first.
  std::optional<OwnThread> own_thread_;  // With profiling on, once the run has started.
  const Origin untraced_;
};

}  // namespace lastin
