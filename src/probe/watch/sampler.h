// Samples this process's threads so that the program cannot tell.
//
// A blocked thread is read from outside. A running one must be signalled, and a signal that met a
// system call would cut it short. So it comes from a timer on the thread's own CPU clock, which
// Linux from 5.10 on fires only as the thread goes back to the program.
#pragma once

#include <csignal>

#include "probe/watch/watchdog.h"

namespace lastin::watch {

// `setup` is never destroyed.
void prepare_sampler(const Setup& setup);
// On the lane's own thread, whose stack may be too small for a signal. One that has a signal stack
// keeps that.
void lend_signal_stack(std::uint16_t lane);
void take_back_signal_stack(std::uint16_t lane);
// On any thread that has that signal stack, or is about to. If it is too small, samples are taken
// on the threads' ordinary stacks from then on.
void note_signal_stack(const stack_t& stack);
// On the lane's own thread, which has gone on: it is to get no signal for what is past.
void on_progress(std::uint16_t lane);

// The rest are for the watchdog. This withdraws the signals that have not come yet.
void cancel_samples(std::uint16_t lane);
// These are for the lane's thread. The second also takes any OpenMP threads that are at work.
void sample_if_blocked(std::uint16_t lane);
void sample_overdue(std::uint16_t lane, const Progress& progress);

}  // namespace lastin::watch
