# What a late op was doing

A slow restart file was put on the solver, since an op was named after the call that ended it and nothing said what ran
within it. The state was nearly there: a thread already compares its CPU clock with the time that has passed. The stack was
not, and it had to come with no root, no perf events, no effect on the program and almost no cost when all is well.
Figures are from a shared virtual machine with a 250 Hz kernel. [Perf events](perf-sampling.md) came later, where a site allows them.

## Reaching a running thread

`alternatives/overdue_sampling.c` has a thread that computes and naps by turns, and another that reaches it every 4 ms.

| Way | Naps cut short | Time taken from a thread on the same core |
| --- | --- | --- |
| `pthread_kill` | 129 of 14,521 | 1.2% |
| A timer on the thread's CPU clock | 0 of 13,804, with 670 signals | 0.6% |
| Only waking, to look | 0 | 0.55% |

So the signal comes from the CPU clock, and nothing polls. The kernel fires such a timer at a tick, as the thread returns to the
program. A test found one hole: `/proc` shows the mask of `ppoll` and not the thread's own, so a blocked signal got through and
ended a later `ppoll`. The thread now reports its own mask: every 2 ms, and as it begins a stretch that was long of late, since one run
still failed when the program had blocked the signal 1 ms before. A mask that `/proc` once shows blocked is believed too. One hole is known and has not been seen: a tick within a system call
that then sleeps, and a stop during that sleep, before the watchdog's next look.

Making a new timer at each look left 13 and 17 of 400 delays of 10 ms without a sample. Keeping a timer until it fires made that 5 for
subnormal numbers, and changed nothing for page faults.

Ringing 0.5 ms sooner changed nothing either (383 of 400 for page faults), and 2.1 ms sooner little (388). A spare core did (396), so it is
probably the watchdog that gets the core late.

## Knowing when

The thread pushes back a timer every 2 ms. With 4.5 ms to go that took 6.8 us, and with 6.2 ms only 2.1 us: a timer that is due
before the next tick is in the hardware. A stretch that was long twice in a row gets its own deadline.

The work after a solver's last iteration cannot be told beforehand from that after any other. It woke the watchdog 64 times a second.
Learning its length would also learn a repeated fault, so that is done only once a budget is spent, and the agent refunds the
samples that it needed. That left 14 wakings a second.

## Blocked and stopped threads

`/proc/self/task/TID/syscall` gives the stack pointer and the program counter, and a process may always read its own. So the
watchdog is a thread of the rank, not the agent. It only copies the stack, and the agent unwinds the few copies that a cause needs.

The frame pointer is not given, and unoptimised code needs it. The first plausible return address on the stack was wrong 40 times of
40 under a variable array, whose memory still held a whole earlier call of MPI that unwound cleanly to `main`. The one whose call
instruction leads to the function was right in all.

A stop ends the watchdog's `epoll_wait` with `EINTR`, which gives the state. But the watchdog is stopped too, so the agent takes the
stack when it sees an alarm go unanswered. Only that needs leave to trace.

## Which sample

Weighing samples by their age named the usual work that followed the delay in 7 of 40. Those within the op's usual length of its end
now count a quarter. A late run is then [held against usual ones](bugs/radiation-step-gives-wrong-stack.md).

## Python and OpenMP

Python's frames are read in a pending call, at its next instruction. Reading them in the signal handler would depend on each
version's structures, and can meet a frame that is half built. OpenMP needs no hook, which GCC's runtime lacks: an overdue thread
whose stack is in the runtime is waiting, and the others are sampled with it.

A worker that was caught inside the runtime was taken to be idle, and not sampled. One that spins on `omp_get_wtime` is there at about a fifth of
all ticks, so 4 and 6 of 1,000 delays of 20 ms had no stack, and a test failed now and then. Each look now takes one such worker as well: 0 of 1,000.
The first guess was that a look found the signal blocked by our own handler, which runs at the same tick. That can happen and is mended, but it gained nothing here.

## Names

On ROMS, `main3d:319-334 (set_depth to step3d_uv_tile > mp_exchange3d)` replaced 200 characters that ended in the halo helper.
Resolving its sites took 46 ms in all, and at most 1.6 ms for one address. Each unit's inlined calls are now listed once, and each site
resolved once for a host. While new ops appear, some fourteen of the agent's turns still take 2 to 5 ms, walks included.

## The sampler of stopped ranks has a thread

It used to be one more source in the agent's loop. A stop of 12 ms that fell in a long turn then had no stack: in sanitizer builds one stack was
lost in about half the jobs, and sometimes 3 to 7 in a row, which failed the test of stops in 2 runs of 16 on three cores. The agent was on
the CPU throughout, probably reading symbols. With a thread that only sleeps in `epoll_wait`, 1 of 2,400 was lost, with a hog on one core.
