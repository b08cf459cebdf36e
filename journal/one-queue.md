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

## The second whole run

It took 29.6 minutes, so those estimates were wrong: 390 s of builds, 1,013 s of untimed tests and 372 s of timed ones. ctest gives freed
cores to whatever fits, so once a booking of four had been split among small tests, it stayed split until they ran out. All cores were
busy for most of eight minutes, and then two thirds were idle for nine. Builds and untimed tests used 32,000 core-seconds, or 16.5
minutes of all cores. So no order of the queue could have reached 20 minutes.

| Cause | Change | Gain |
| --- | --- | --- |
| Under ASan, `lastin` had 56 MB of data with 2 million relocations. The schedules, whose readers start it all the time, used 16 cores. | Executables are linked with `-no-pie`, and a command defines only its own flags. | A short `why` took 131 ms of CPU, and now 59. Under TSan, 56 and 39. |
| Three test programs were compiled only once `lastin` was linked. | Only their link waits. | The builds' last 45 s, on three cores |
| The sanitizers' builds had benchmarks that no test runs. | They are built on request. | About 500 core-seconds |
| Small tests first, and fault tests last | Small tests have a ctest of their own, on a third of the cores. The archive is compiled beside them. | With the next row, 235 s of the queue and about 50 s of the builds |
| Cases with no fault booked four cores with their file. | In ten files the fault tests have a mark. | |
| Timed tests kept 8 of 32 cores busy. | Those with no fault have two cores more than their ranks. | 66 s |

The seconds are from `.ci/run` with each test replaced by a sleep of its old length, with seven of the ten files split. It showed
that every test runs once. It cannot show how tests slow each other.

## What did not pay

Compile times are of four files of `src/query` as one unit, on a busy machine.

| Option | Measured | Why not |
| --- | --- | --- |
| `-Og` under ASan | 54 s became 33 | It changes the fault tests' build. |
| ASan's checks as calls | 54 s became 45 | The same |
| GCC without garbage collection | 54 s became 50 | Gigabytes for each of 80 compilers |
| Precompiled standard headers | 0.9 s less for a small file | About 20 s of the gate, and it hides missing includes. |
| TSan's runtime linked statically | No change | |
| The release build in units of eight files | Not run; 50 s by estimate | Nothing else checks that each file compiles alone. |
| Release tests beside the sanitizers' compilers | Not run; 100 s by estimate | They have the tightest deadlines, and would have no idle core. |

## Work beside the fault tests lost

With lint, the archive and the simulators under `nice` beside the fault tests, the gate took 22 to 23 minutes, and about two tests
failed in each run, seldom the same. For the first seven minutes of tests, 27 to 31 of the 32 cores were busy, so a fault test did
not have the four cores that it had booked.
That work now ends before the first test on real time begins.

## What is left

The gate is now bound by CPU as much as by bookings. It needs less work: the four builds take 10,000 core-seconds, and the simulators
under ThreadSanitizer 2,250.
