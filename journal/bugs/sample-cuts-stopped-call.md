# sample-cuts-stopped-call

Fixed for calls through the C library, at the third attempt. Found by a model testing 1593be0, in the code.

**How it shows.** A rank that is stopped and continued a thousand times a second, in a late op that polls 1,000 files, had 43 to 59 polls end in
`EINTR` in 4 s. Alone it had none.

**Cause.** A CPU timer that expires inside a system call fires when the thread next handles signals. If the thread falls asleep in
that call, and the process is stopped before the watchdog withdraws the timer, that is inside the call.

**Tried.** A timer on the thread's user time expires only in the program's own code, and no poll was cut. But a delay that is spent in the kernel, as in a large
read or write, then had its function in 0 of 40 steps, where it has it in 40. Using that timer only for threads that have just slept would narrow the window and not close it.
The handler cannot restart the call: the kernel has overwritten its number, and the `EINTR` may be that of a signal of the program's.
Reading the number from the instruction before the call, and restarting unless another signal is pending, was thought through and not built: a handler of the program's that ran first, with `SIGURG` masked,
leaves no trace, and the job would then hang in `pause`.

**A first fix.** A perf event needs no signal. Where one is still used, a thread that had slept of late got the timer on its user time.
Asking only whether it had slept since the last look failed on a busy machine, where it may not have run either. A first sleep after a long time awake was still open to the race.

**A second cause.** The test still failed now and then. After a stop, the kernel returns to the program's `syscall` instruction to run `restart_syscall`. A tick can find the thread there, in user time,
and the return from any handler then turns that call into `EINTR`. This case can be told from the registers, so the handler made the call itself.

**Not enough.** The first test failed once more in CI, with no perf events. A copy with three times the stops, beside stalls of up to 30 ms, had no cut in two runs of 12 s.
`tests/mpi/programs/stopped_after_work.c` computes for 40 to 60 ms before it polls, and had 10 cuts in 242 rounds. Each time `/proc/self/timers` showed the timer on all CPU time, never that on user time.

A guess for CI's failure: a hypervisor's stall counts as CPU time, so that the thread seems to have been awake for long. `alternatives/sleep-habit-by-ticks.patch` counts those 30 ms in ticks, and lets no later sleep shorten them.
It is unproven. Spins of 12 ms in place of such stalls cut no poll with it or without it, and the program above still had 12 cuts in 241 rounds.

**Also thought through.** `restart_syscall` would tell the handler for sure whether a handler of the program's has run, but only for `poll` and relative sleeps,
and it is safe only if the call's number is known. That cannot be read where a library's calls share one `syscall` instruction.
Nor is the timer on user time a proof: where the kernel accounts time without ticks, a tick inside a call could find it expired.

**Fix.** No timer runs during such a call. The probe stands in for the C library's 21 functions that a stop leaves asleep and a handler ends (`src/probe/mpi/sleeping_calls.cpp`).
The thread says that it is in one, and then pauses its timer. The watchdog says that it is setting one, and then asks whether the thread is in such a call. So one of the two always sees the other.
If the thread is running in such a call, the watchdog leaves the timer unset, and the thread fires it as it returns. So a delay spent inside `poll` keeps its function.
The guess from the thread's sleeps, the timer on user time and the handler's restart are all gone.

**What it costs.** While a timer is set, which is only in an overdue op, each such call takes two more system calls. At first, samples fell into those:
a loop with a `poll` after every 20 us of work had `poll` as its stack in 14 of 123 causes, on a loaded machine, against 0 of 139 before.
Such samples are now put off to the next tick, which leaves 5 of 109 and 3 of 126.

**Not covered.** A program that makes such a system call by inline assembly, or through a pointer that it looked up before `MPI_Init`, as a sanitizer's runtime does.
It no longer has the guess either, so there a stop is likelier to cut a call than it was.

**Tests.** The three about stops in `tests/e2e/test_mpi_sampling.py`. Without the fix, `test_a_first_sleep_after_long_work_is_not_cut_short_by_a_stop` had 4, 15 and 2 cuts in three runs.
`test_in_and_between_calls_that_may_sleep` in `tests/e2e/test_mpi_states.py` checks the stacks.
