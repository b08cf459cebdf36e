# Sleeping calls, and the wait for three collectors

A model that wrote neither tried to break 9a2dca2 and ce6969a, with a release build on two cores of a loaded machine.

## Mended

**A spent timer made every sleeping call dear.** With no perf events, the timer of a late op stays in the table until the watchdog next looks, which in a job that is on time is never.
Each call tried to pause or delete it. A `poll(..., 0)` of one file takes about 400 ns, and took 800 to 1,400 ns all through 7 of 8 runs.
The thread now remembers that the timer is spent, and a call costs 30 to 35 ns more than the C library's own (4 runs).
`timely_polls.c` counts the steps whose poll touches a timer: 18,000 of 20,000 twice before, and 25 and 28 after.

**A collector that could not start held up `lastin run` for two seconds.** The launcher no longer waits for one whose process has ended.
Seconds until the program starts, as medians of three. The commit before ce6969a was not timed.

| One collector's folder | With ce6969a | Mended | `lastin mpi` |
|---|---|---|---|
| Healthy | 0.10 | 0.08 | 0.08 |
| Files unreadable | 2.03 | 0.09 | 0.10 |
| Full | 2.05 | 0.08 | 0.13 |
| Files overwritten at random | 0.26 | 0.25 | 0.11 |
| Unreadable itself, so the job starts its own collectors | 0.09 | not run | 0.09 |

**`lastin mpi` did not wait for the third collector.** With that one's folder locked for 1.5 s, a job of ten barriers had two copies, and `verify` exited with 1. It now waits as `lastin run` does, which the table predates.

## Open

- After `siglongjmp` out of a sleeping call, the thread counts as asleep for the rest of its op, and gets no signal. With no perf events, 0 of 20 late steps then named the function that computed,
  against 20 of 20 when the handler returned. By the code, an exception does the same. The job is unharmed. [The jump has since been mended.](../bugs/jump-from-sleep-loses-stacks.md)
- A pointer to `poll` taken before `MPI_Init` still works, but does not equal one taken after it.
- In an op that is overdue, with no perf events, a `poll(..., 0)` cost 660 to 1,000 ns more. That was timed before the mending.

## The same output and status as alone

Two ranks, under Open MPI and MPICH, with all perf events, with those for user code, and with none. With all of them, a compiled program gets no stand-ins.

- For 19 of the 21 functions (not `aio_suspend64` or `gai_suspend`), in late steps: `pthread_cancel`, with destructors; `siglongjmp` and an exception from a handler;
  a handler that sleeps, every 500 us; the result and `errno` after a signal.
- `errno` after `poll` and `usleep` succeed. Sleeps in children of `fork`, `vfork` and `system`. 3,800 threads that sleep in a destructor as they end.
- A library that sleeps, opened and closed with lazy, immediate and deep binding.
- A `select`, `pause` and `sleep` that take doubles. A `usleep` that goes on by `RTLD_NEXT`. Fortran's `sleep`.
- mpi4py, under Open MPI only: `ctypes`, `select`, `asyncio`, threads, a subprocess, and an exception out of `time.sleep`.

A barrier over TCP, before the mending, had medians of 10.4 to 13.6 us alone, 10.1 to 13.8 with perf events, and 14.0 to 14.2 with none, in three runs each.
