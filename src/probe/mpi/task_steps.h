// Two barriers of all ranks that a task runtime's program has without calling one. MPI does not
// know them, and nobody waits in them.
#pragma once

#include "probe/mpi/tasks.h"

namespace lastin::mpi::tasks {

// `iteration`: the tasks that a thread submits between these two are a generation. A rank arrives
// once they and all earlier ones have ended. Inner pairs do not count.
void open_iteration(const Caller& caller);
void close_iteration(const Caller& caller);
// For a task that is being submitted. Null outside an iteration.
Iteration* join_iteration();
// On the same thread, if the runtime has refused that task.
void leave_iteration(Iteration* iteration);
// Ends a task's op, or that of the submitting thread. `iteration` may be null.
void enter_and_count_down(Thread& thread, timeline::OpIndex op, Iteration* iteration);

// `acquire`: a small value that all ranks are to get is a generation, unless the program has
// iterations. A rank arrives once it has acquired that, or else when it asks for the next.
void share_value(const Caller& caller, std::uintptr_t data, std::uint64_t bytes, MPI_Comm comm);
void acquired(const Caller& caller, std::uintptr_t data);
// The program is shutting the runtime down.
void end_steps(const Caller& caller);

}  // namespace lastin::mpi::tasks
