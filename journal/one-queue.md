# One queue for all builds' tests

## The problem

`.ci/run` built everything, and then ran seven stages one after another: the release build's tests, four variants, and two sanitizers.
Each of the three large stages ended with a few long tests on an idle machine, and had its own timed phase. The variants used four to
eight cores of 32, and one of them compiled lastin a fourth time.

## Options

| Option | Verdict |
| --- | --- |
| A ctest for each build, side by side, with a third of the cores each | No one of them knows when the machine is free for timed tests. `taskset` would also change the workloads, which follow the affinity mask. |
| A scheduler of our own | ctest already has bookings, order, time limits and output. |
| One ctest over a file of three `subdirs` lines | Chosen. Names must differ, so they begin with their suite. |

Phases are fixtures, since a fixture's name is shared by all builds, and `DEPENDS` needs names that one build does not know.

## What went wrong on the way

- ctest starts whatever fits into the free cores. In a rehearsal with stubs, only one of the three history tests, which book twelve
  cores each, was among the first to start. They now go first, and hand their cores on.
- Process ids end at 32,768 on the test machine. Tests killed their process groups by id when they ended, long after most were gone, so
  one could kill a neighbour's. A group is now killed through a pipe that it owns (`F_SETOWN`), which refers to the group and not to its id.
- pytest keeps only its last three temporary folders, so a failure's evidence was gone before the run ended.
- `wait` counts no CPU time of orphans, such as agents, so the wrapper around each test adopts them.

## Where the time went

The estimate was 21 to 25 minutes. The first whole run took 29.4 on 32 cores: 327 s of builds, 1,072 s of untimed tests, and 360 s
of timed ones. The queue is bound by bookings, not by CPU: for minutes the machine was four fifths idle.

| Part | Booked, in core-seconds | Used | What was done | Gain, by estimate |
| --- | --- | --- | --- | --- |
| Files with fault tests | 15,400 | 4,200 | Nothing | |
| The three histories | 8,000 | 6,300 | They were judged one after another on twelve cores. Now side by side. | 55 s |
| Simulators | 3,300 | 2,300 | They run beside the queue under `nice`, in a ctest of their own. | 100 s |
| Lint, and the builds' last 40 s on three cores | | | Lint runs under `nice` too, and the slowest build gets more cores. | 80 s |
| Timed tests | 11,200 | 3,000 | Longest first | 10 s |

`nice` was chosen over `SCHED_IDLE`, since the kernel wakes threads on a core that runs the latter as readily as on an idle one.

## What is left

Booking two cores for a fault test would gain four minutes. Their deadlines were set with four, so those were kept. Giving the other
cases of their files a smaller booking would gain under a minute, since the fault cases take most of the time.
