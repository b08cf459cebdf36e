// Samples a running thread by a signal, where a perf event cannot.
//
// A signal that met a system call would cut it short. So it comes from a timer on the thread's own
// CPU clock, which Linux from 5.10 on (5.16 on ARM) fires only as the thread goes back to the
// program. A stop fires it inside a call too, so it does not run during the calls that a handler
// would end.
#pragma once

#include <csignal>

#include "probe/watch/team.h"
#include "probe/watch/watchdog.h"

namespace lastin::watch {

// Without this, all the rest do nothing. `setup` is never destroyed.
void prepare_signal(const Setup& setup);
bool may_use_signal();

// On the lane's own thread, whose stack may be too small for a signal. One that has a signal stack
// keeps that.
void lend_signal_stack(std::uint16_t lane);
void take_back_signal_stack(std::uint16_t lane);
// On the lane's own thread, which has gone on: it is to get no signal for what is past. It keeps
// errno.
void on_progress(std::uint16_t lane);

// The thread has a signal stack of that size, or is about to. If that is too small, it is sampled
// on its ordinary stack from then on.
void note_signal_stack(pid_t thread, std::size_t bytes);
// Makes the program's call of `change`, such that the thread is left no signal that it has blocked.
using ChangeMask = int(int how, const sigset_t* signals, sigset_t* before);
int change_mask(ChangeMask* change, int how, const sigset_t* signals, sigset_t* before);
// Likewise its system call, whose set is not read: some pass a bad address to learn that it is one.
using RawCall = long(long number, long, long, long, long, long, long);
long change_mask_raw(RawCall* call, long how, long signals, long before, long bytes);
// Around the program's reading or setting of a signal's action. It then finds none of ours, and its
// own handler gets no signal of ours. The second is called only if the first returns true.
bool before_signal_action(int signal);
void after_signal_action();
// Around a call that may sleep, and that the kernel restarts after a stop but not after a handler.
// They keep errno, and are safe in a handler. The second is called only if the first returns true.
bool before_sleeping_call();
void after_sleeping_call();
// A handler that jumps may be leaving such a call, which it has ended in any case.
void before_jump();

// The rest are for the watchdog. The first is for a thread that is running, and says whether the
// signal is of any use for that one,
bool signal_when_running(const Target& target);
// and the others withdraw the signals that have not come yet.
void cancel_signal(pid_t thread);
void cancel_signals(std::uint16_t lane);
// With a handler, the signal cuts a sleep short even if it comes from outside. So the default is
// put back, unless a running thread has yet to get its sample.
bool holds_signal();
void give_back_signal();

}  // namespace lastin::watch
