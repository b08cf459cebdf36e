// Samples the frames of Python's main thread. In a process without Python these do nothing.
#pragma once

#include "probe/watch/deadline.h"

namespace lastin::mpi {

// For watch::Setup. Frames of a running thread can be read only between two instructions. So the
// main thread is asked to do that at the next, which is still in the function that was late.
void ask_python_for_sample(const timeline::Sample::Header& header, const watch::Progress& progress);
void prompt_python();
// One that is blocked may never get there, so it is read from outside.
void sample_blocked_python(const timeline::Sample::Header& header, std::uint64_t cpu_ns);

}  // namespace lastin::mpi
