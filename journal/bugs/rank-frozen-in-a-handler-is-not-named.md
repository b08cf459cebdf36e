# A rank that froze in a signal's handler inside a call was not named

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 1 of four never returned from a signal handler that it entered inside `MPI_Allreduce`. The job read as a deadlock of all four.

**Cause.** A rank that is inside a call counted as waiting, and was never sampled there.

**Fix.** The watchdog looks at a call that has lasted half a second, and again whenever it has lasted half as long again. It samples a thread that is blocked, or that runs with some signal blocked, as in a handler.
A plain spinning wait ends those looks at the first. If the first and the latest sample both have the kernel's signal frame, the rank waits for nobody, and has that stack.
A handler that begins later is left out, since a kill sends the waiting ranks into theirs.

**Failed at first.** A blocked thread's frame pointer is guessed from a return address that follows a call, and an unoptimised handler's follows none. The end of a handler now counts too.

A model then found that ranks which called MPI from a handler, as for a checkpoint, no longer counted as waiting. So a handler with such a call inside it is left out.

**Not built.** Wrapping the program's handlers, which changes what `sigaction` shows. Letting the agent read the stack, which Yama forbids at many sites.

**Cost.** One wake-up of the watchdog in each call of over half a second. A handler that spins is found only with perf events, since no signal is sent into MPI.

**Test.** `test_a_rank_that_froze_in_a_handler_inside_a_collective_is_named` and the two tests after it, in `tests/e2e/test_mpi_hangs.py`.
