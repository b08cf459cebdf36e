// What an adapter tells of the tasks of a runtime inside an MPI rank (timeline/handover.h).
// task_transfers.h and task_steps.h have the rest. Any thread may call these, and they do nothing
// unless the rank is recording.
#pragma once

#include "probe/mpi/loaded_code.h"
#include "probe/mpi/thread.h"

namespace lastin::mpi::tasks {

struct Runtime {
  std::string_view file;  // Part of the paths of its libraries, whose frames name no op.
  // Whether the calling thread carries its transfers. That one's MPI calls are not recorded, since
  // the adapter tells what they carried.
  bool (*is_carrier)() = nullptr;

  [[nodiscard]] bool has(const Code& code) const {
    return !file.empty() && code.file_contains(file);
  }
};
inline constinit Runtime runtime;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// Before the first lane is taken.
void start(const Runtime& found);
bool is_carrier();
// The calling thread's, or null if the rank is not recording.
Thread* own_thread();

// When something became ready, and the place on a lane that made it so.
struct Release {
  std::uint64_t ticks;  // 0 if it is not known.
  std::uint64_t place_ticks;
  std::uint16_t lane;
};

// On the thread that has just made a task ready, or a transfer that is this `message`.
Release release(Post message = {});

struct Iteration;
// The calling thread begins a task, which ends any that it was running. An empty name is that of
// `function`. `iteration` is what join_iteration() gave when the task was submitted.
void begin(std::string_view name, const void* function, const Release& after, Iteration* iteration);
// Before it releases the task's successors.
void end();
// Of the task that the calling thread is running, if any.
Iteration* running_iteration();

// An op that never runs, and whose call names a kind of wait.
timeline::OpIndex add_wait(std::string_view call);
// The carrier ends such a wait, which began with `after` or with the other end of `message`. What
// it releases next is put down to that. With no message, the job has made no progress.
void end_carriers_wait(timeline::OpIndex wait, const Release& after, Post message);

// Lasts for one of the program's calls of the runtime, whose name begins with kRuntimePrefix. The
// calls that are made inside it do not count, but for a wait inside a submission.
class Call {
 public:
  // The adapter records a `collective` itself.
  enum Kind : std::uint8_t { none, submits, waits, collective };
  Call(const Caller& caller, Kind kind);
  ~Call();
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;

  // Whether it is the outermost, and made neither by a task nor by the runtime's own threads.
  [[nodiscard]] bool is_programs() const { return is_programs_; }
  // The lane of the calling thread, if that is in a wait.
  static std::optional<std::uint16_t> waiter();
  // What that lane waits for has come. If nobody says so, its wait is put down to the task or
  // transfer that ended last.
  static void wake(std::uint16_t waiter, const Release& by);

 private:
  Kind outer_;
  bool is_programs_ = false;
  bool waits_ = false;
};

}  // namespace lastin::mpi::tasks
