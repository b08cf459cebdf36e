# Sampling without a signal

A running op was sampled only once it was overdue, since the sample came by a signal, and [a signal in every long op harmed healthy jobs](bugs/early-sample-cuts-healthy-op.md).
A delay early in a long op therefore had the stack of the healthy code after it. A perf event on the thread's CPU clock copies the registers and the stack in the timer's interrupt, and the thread never knows.
Figures are from a busy virtual machine.

## What a sample costs

| Stack copied | 64 bytes | 8 KB | 32 KB | 64 KB |
| --- | --- | --- | --- | --- |
| Time lost for each sample, at 1,000 a second | 20 us | 22 us | 28 us | 34 us |

The interrupt is most of it, so small stacks gain little. By that, a tenth of a percent allows one sample in 30 ms.
But a rank with ops of 50 ms then lost 0.25, 0.22 and 0.29% more to gaps than before, since rare samples meet cold caches and the watchdog must collect them.
The period became 32 to 40 ms, the longest that always hits a delay of 40 ms. That gave 0.10, 0.23 and -0.02%, so the noise is as large as the gain.
It is spent only inside ops that usually take 8 ms or more:
interrupts that are not in step across ranks would hold up every allreduce of a large solver, and in a shorter op a delay is still under way when that is overdue.

- A host's first event took 25 ms to open, and later ones 35 us. So one is opened in `MPI_Init`, before the ranks meet.
- An event adds 0.6 us to each of its thread's context switches, even while it is stopped. A rank with a core of its own has few.
- An overdue thread has a second event, which the watchdog starts at each look and stops at the first sample.
- At `perf_event_paranoid` 2, a sample that falls due in the kernel is left out. A thread that stays there, as in a large `write`, still gets the signal.
- CPython before 3.13 notices a pending call only if it is prompted on its main thread, so Python keeps the signal.

## Which sample was in the delay

The old rule estimated each call's time in the late run and in up to three usual ones. With samples 30 ms apart, such an estimate is off by 15 ms, which would name a healthy routine for a delay of 12 ms.
The new rule tries each place for the delay, and keeps those at which the samples outside it match usual runs. It is sure only if all of them agree.

On 1,000 seeded ops of up to eight routines, with delays of 10 to 80 ms (`tests/agent/delay_place_test.cpp`):

| Rule | Sure and right | Sure and wrong |
| --- | --- | --- |
| As first written | 704 | 9 |
| No evidence from where usual runs have a gap | 697 | 5 |

Four of those five ops were a multiple of the period long, so the probe now varies it. On real processes one sample of a rare leaf of the usual work passed for the delay, so a lone sample must be more surprising.

That test had the rule's own premises: one delay in one piece, and runs that never differ. On real processes the rule named a healthy routine as sure three times, and it was replaced.
The present rule compares bounds on a call's time, and is sure only if the late run's least exceeds the usual runs' most. Anything else is given as the likeliest, with a warning.
Two guesses are left: that a delay of three times its op fills that op's middle, and that a lone sample of a new call is the delay if nothing else has room for it.

On 5,000 seeded ops for each row, whose routines vary by 3%, with a perf event:

| Ops | Sure and wrong, before | Now | Named rightly, sure or not, before | Now |
| --- | --- | --- | --- | --- |
| Routines in a row | 21 | 1 | 3,652 | 4,362 |
| With a rare callee | 62 | 0 | 3,660 | 4,362 |
| In a loop over seven tiles | 158 | 6 | 3,738 | 3,846 |
| With two delays | 351 | 5 | 4,320 | 4,889 |

With only a signal, the four had 385 sure and wrong, and now have 2. The price is that only about a third as many answers are sure there.
A lone sample at first needed only room of its own, and the first three rows then had 4, 5 and 23. Most were a short routine that no usual sample had met, beside one that had grown.
Peers' runs no longer stand in for a rank's own, and a wait for a core is no longer spread evenly over its op, which had put usual work into the delay's place.
