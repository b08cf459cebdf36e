// A thread's innermost Python frames. In a process without Python these do nothing.
#pragma once

#include "probe/watch/deadline.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi {

bool python_is_loaded();

// These two are for the calling thread, and take Python's lock. The hash holds within this process.
std::uint64_t python_stack_hash(std::size_t frames);
void add_python_frames(timeline::Note& site, std::size_t frames);

// For watch::Setup. Python's frames can be read safely only between two of its instructions. So its
// main thread is asked to do that at the next, which is still in the function that was late.
void ask_python_for_sample(const timeline::Sample::Header& header, const watch::Progress& progress);
void prompt_python();

}  // namespace lastin::mpi
