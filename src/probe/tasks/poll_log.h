// Finds the waits among one thread's calls of Event::triggered(). A thread waits if it polls until
// an event comes, and mostly spins or sleeps in between. One that computes between polls works.
#pragma once

#include "inband/own_thread.h"
#include "probe/tasks/event.h"

namespace lastin {

class PollLog {
 public:
  struct Clocks {
    LocalTime (*now)();  // As events' origins have it.
    Nanos (*thread_cpu_ns)();
  };

  explicit PollLog(Clocks clocks) : clocks_(clocks) {}
  // Null once the thread has begun to exit.
  static PollLog* of_this_thread();

  // Before the event is marked as polled. It may be null if it had happened.
  void add(const EventPtr& event, bool happened);
  // The waits after `since`, if there were any. It forgets them.
  std::optional<PolledWaits> take(LocalTime since);

 private:
  struct Wait {
    Interval time;
    EventPtr event;
  };

  void begin(const EventPtr& event, LocalTime now, Nanos cpu_ns);
  void end(const EventPtr& event);
  [[nodiscard]] bool has_worked(LocalTime now, Nanos cpu_ns) const;

  Clocks clocks_;
  // The run of polls that is under way, if `awaited_` is not null.
  EventPtr awaited_;
  LocalTime first_;
  LocalTime last_;
  LocalTime checked_;
  Nanos first_cpu_ns_ = 0;
  Nanos spun_ns_ = 0;
  std::uint64_t gaps_ = 0;

  std::vector<Wait> waits_;
  int polls_after_end_ = 0;  // Of the latest wait's event.
};

}  // namespace lastin
