# sample-cuts-stopped-call

Narrowed, and still open. Found by a model testing 1593be0, in the code.

**How it shows.** A rank that is stopped and continued a thousand times a second, in a late op that polls 1,000 files, had 43 to 59 polls end in
`EINTR` in 4 s. Alone it had none.

**Cause.** A CPU timer that expires inside a system call fires when the thread next handles signals. If the thread falls asleep in
that call, and the process is stopped before the watchdog withdraws the timer, that is inside the call.

**Tried.** A timer on the thread's user time expires only in the program's own code, and no poll was cut. But a delay that is spent in the kernel, as in a large
read or write, then had its function in 0 of 40 steps, where it has it in 40. Using that timer only for threads that have just slept would narrow the window and not close it.
The handler cannot restart the call: the kernel has overwritten its number, and the `EINTR` may be that of a signal of the program's.
Reading the number from the instruction before the call, and restarting unless another signal is pending, was thought through and not built: a handler of the program's that ran first, with `SIGURG` masked,
leaves no trace, and the job would then hang in `pause`.

**Fix.** A perf event needs no signal. Where one is still used, a thread that has slept of late gets the timer on its user time.
Asking only whether it had slept since the last look failed on a busy machine, where it may not have run either. A first sleep after a long time awake is still open to the race.

**A second cause.** The test still failed now and then. After a stop, the kernel returns to the program's `syscall` instruction to run `restart_syscall`. A tick can find the thread there, in user time,
and the return from any handler then turns that call into `EINTR`. This case can be told from the registers, so the handler now makes the call itself.

**Test.** `test_a_call_in_which_a_rank_is_stopped_is_not_cut_short` and `test_a_call_that_is_restarted_after_a_stop_is_not_cut_short` in `tests/e2e/test_mpi_sampling.py`.

**Still open.** The first test failed once more in CI, with no perf events. A copy with three times the stops, beside stalls of up to 30 ms, had no cut in two runs of 12 s.
`alternatives/stopped_after_work.c` computes for 40 to 60 ms before it polls, and had 10 cuts in 242 rounds. Each time `/proc/self/timers` showed the timer on all CPU time, never that on user time.
The only sure cure found is to drop that timer, at the cost above.

A guess for CI's failure: a hypervisor's stall counts as CPU time, so that the thread seems to have been awake for long. `alternatives/sleep-habit-by-ticks.patch` counts those 30 ms in ticks, and lets no later sleep shorten them.
It is unproven. Spins of 12 ms in place of such stalls cut no poll with it or without it, and the program above still had 12 cuts in 241 rounds.
