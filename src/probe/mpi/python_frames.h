// Reads a thread's Python frames without the interpreter's lock, which the program may have given
// up, and whose holder may be waiting for this thread.
//
// A thread's frames cannot change while it is in C, and they keep their code and its names alive.
// Python's functions for this allocate, so its structures are read directly. They are known for
// CPython 3.8 to 3.14 with that lock. Under any other there are no frames.
#pragma once

#include "timeline/segment_writer.h"

namespace lastin::mpi {

bool python_frames_are_known();
// The 8 of 3.8, if they are.
long python_minor_version();
// These take so many of the calling thread's frames at most, innermost first. The hash holds within
// this process.
// The names of the first `spelt` count too, which takes ten times as long as a frame without.
std::uint64_t python_stack_hash(std::size_t frames, std::size_t spelt);
void add_python_frames(timeline::Note& site, std::size_t frames);
// Those from `first` up to `end`, without their files. False if the note has no room for all.
bool add_python_callers(timeline::Note& site, std::size_t first, std::size_t end);

// Lets the next find the calling thread, if that is the process's first.
void note_python_thread();
// On another thread. It can do no harm, but what it adds counts only if that one has not run
// meanwhile.
void add_main_threads_python_frames(timeline::Note& note, std::size_t frames);

}  // namespace lastin::mpi
