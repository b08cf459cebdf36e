// Keeps one of lastin's threads on a core of its own choice while the job leaves none idle.
//
// With no idle core, the kernel moves a woken thread to its waker. Threads that talk to each other
// then work one after another, and all ranks wait for the sum of their turns (journal/one-beat.md).
#pragma once

#include <sched.h>

#include <optional>
#include <string>

#include "clock/time.h"

namespace lastin {

// As at the first call, which is before any thread has gone home and passed its core on to others.
const cpu_set_t& cores_of_process();

// Only one thread may make, use and destroy it.
class HomeCore {
 public:
  // `seat` counts round the process's cores, and back from their end if it is negative.
  explicit HomeCore(int seat);
  ~HomeCore() { move_to(allowed_); }
  HomeCore(const HomeCore&) = delete;
  HomeCore& operator=(const HomeCore&) = delete;

  // Call it in each turn. It soon looks only once a second.
  void review(LocalTime now);
  // One such look, at the text of /proc/stat. Cores that somebody else has given the thread replace
  // the process's.
  void look(LocalTime now, const std::string& statistics);

 private:
  [[nodiscard]] cpu_set_t home() const;
  void move_to(const cpu_set_t& cores);

  int seat_;
  cpu_set_t allowed_;
  cpu_set_t present_;
  std::optional<Nanos> idle_ns_;
  LocalTime looked_at_;
  Nanos pause_ns_ = 0;
};

}  // namespace lastin
