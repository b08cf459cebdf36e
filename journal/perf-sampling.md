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
