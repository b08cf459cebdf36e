# lastin's threads took signals that the program had blocked

Fixed. Found by a model testing 1593be0.

**How it showed.** A program that blocked SIGUSR1 after `lastin_open` died of it.

**Cause.** Threads were started with the caller's mask of that moment.

**Fix.** They start through `start_thread`, with all outside signals blocked. A worker takes the program's latest mask
while it runs ops, so that what they start inherits nothing of ours.

**Test.** `test_lastins_threads_leave_a_blocked_signal_to_the_program` in `tests/e2e/test_signals.py`.

**Cost.** A system call in each call of the runtime from outside an op, and two each time that a worker leaves its idle
state.
