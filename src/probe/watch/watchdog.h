// A process's watchdog: a thread that sleeps until another is overdue, and then samples its stack.
// It also notes when the process is continued after a stop. It serves any probe, and needs only
// libc. Where the system refuses it something there are no samples, and nothing else changes.
#pragma once

#include "probe/watch/deadline.h"
#include "probe/watch/look_budget.h"

namespace lastin::watch {

struct Setup {
  timeline::Watched* shared = nullptr;
  std::uint64_t (*ticks)() = nullptr;  // Safe in a signal handler.
  std::uint64_t ticks_per_ms = 0;
  int processes = 1;  // Of the job, which may all be on this host.
  // For an interpreter, if any. The first is called on the watchdog when the process's first thread
  // is to be sampled, and the second on that thread if it is running, in a signal handler.
  void (*on_look)(const timeline::Sample::Header&, const Progress&) = nullptr;
  void (*on_signal)() = nullptr;
  // Also on the watchdog, if that thread is blocked long past its time, and so may never answer.
  // It has not woken for as long as its CPU clock reads `cpu_ns`.
  void (*on_blocked)(const timeline::Sample::Header&, std::uint64_t cpu_ns) = nullptr;
};

// Once in a process. The child of a fork has no watchdog, and must set no alarm.
void start_watchdog(const Setup& setup);
void stop_watchdog();
// Has it call `react` once, when the peer has closed that socket. False if it cannot.
bool when_closed(int socket, void (*react)());

// For Deadline. `progress` is never destroyed. False if the calling thread cannot be watched.
bool add_thread(std::uint16_t lane, const Progress& progress);
void remove_thread(std::uint16_t lane);
// 0 turns it off. It keeps errno.
void set_alarm(std::uint16_t lane, std::uint64_t in_ticks);
std::uint64_t ticks_per_ms();
const LookBudget& look_budget();
const timeline::ChoreClock& chore_clock();

}  // namespace lastin::watch
