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

Lint stays beside the compilers. In the queue it would book as many core-seconds, and its failures would come later.

## What went wrong on the way

- ctest starts whatever fits into the free cores. In a rehearsal with stubs, only one of the three history tests, which book twelve
  cores each, was among the first to start. They now go first, and hand their cores on.
- Process ids end at 32,768 on the test machine. Tests killed their process groups by id when they ended, long after most were gone, so
  one could kill a neighbour's. A group is now killed through a pipe that it owns (`F_SETOWN`), which refers to the group and not to its id.
- pytest keeps only its last three temporary folders, so a failure's evidence was gone before the run ended.
- `wait` counts no CPU time of orphans, such as agents, so the wrapper around each test adopts them.

## What is left

Under AddressSanitizer, the files with fault tests use 0.4 to 1.4 cores on average, and book four. That is most of the machine's idle
time in the queue. Their deadlines were set with that room, so it was kept.
