// Which of a rank's other threads are worth a sample while one is overdue.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace lastin::watch {

// A thread that is sampled for the sake of an overdue lane: the lane's own, or another of its rank.
struct Target {
  pid_t thread = 0;
  std::uint16_t lane = 0;
  bool worker = false;
  bool in_call = false;
};

// Once, before the rest.
void find_openmp_runtime();
// On the watchdog. Visits all threads but that and the overdue one, if the process has OpenMP.
void look_at_workers(const Target& overdue, void (*visit)(const Target& worker));
// Whether the latest look still has use for a worker that is at `code`, which then counts as
// taken. It is safe in a signal handler.
bool wants_worker_at(std::uintptr_t code);
// Whether runtimes and libraries' own threads wait for something to do in this system call.
bool is_idling(long call);

}  // namespace lastin::watch
