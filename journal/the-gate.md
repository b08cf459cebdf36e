# A quicker and steadier gate

[One queue](one-queue.md) left the gate at 29 minutes, and more tests took it to 33 to 37. Models gathered and measured all that follows.

## The problem

In the last round 9 of at least 16 whole runs failed. Six of the nine held a real fault, and eight a false or unexplained failure.
Three causes were never found, since the logs or stores were gone.

| Stage | Minutes, about | Core-seconds |
| --- | --- | --- |
| Three builds and lint | 8 | Release 3,700, sanitizers 8,600, lint 2,700 |
| Simulators and the archive | 4.5 | 3,200, of which 2,250 under ThreadSanitizer, and 1,300 |
| Fault and light tests | 17 | Schedules use 6,600. Other fault files book 13,800, and use 4,500. |
| Timed tests | 6.5 | They book 10,300, half for sanitizers, and use 3,100. |

## What may leave

The notes of two rounds name 23 real faults that whole runs found. Sanitized tests on real processes alone found nine, most by being slow, and fault tests found 13.
Expected failures and sanitized `mpi_steps` only ever refused correct work. The minutes are estimates.

| Option | Cold, warm | Of the 23, missed | Verdict |
| --- | --- | --- | --- |
| Caches, one queue, and a second suite for what has caught nothing | 28, 22 | 0 | Chosen |
| Also without AddressSanitizer's schedules and fault files | 22, 16 | 1 | No: every fault test stays in every build. |
| Also without lint, the archive, and sanitized tests but ThreadSanitizer's schedules | 15, 10 | 8 | No |

`make test-second` has 112 entries: 26 files of expected failures, 20 shards of simulators under ThreadSanitizer, and 33 entries in each sanitized build
that test the viewer, readers, the tests' own Python or a rate. `strace` showed which simulated tests start a thread. There are three, all with `Thread` in their names, and that word now keeps a test in the gate.
`less_evidence` stays, since readers have threads. So do `reading`, which once caught a fault in an unrecorded build, and `viewer_notices` and `witnesses`, which each kill or stop something.

ctest's lists of the three builds were compared before and after. Each entry has its old command, environment and cores, and exactly one suite, but for these:
`less_evidence` has the same seeds in 15 shards, the four simulators are split by `*Thread*` and its complement, and `replay_timing` is new.

## What each change gains

| Change | Gain |
| --- | --- |
| ccache, with `CCACHE_BASEDIR` and `-ffile-prefix-map`, and no paths as definitions | A second clone's release build took 32 s and 144 of CPU, where the first took 4,940 on a crowded machine. Without the prefix map, none of five sanitized units was a hit. |
| Lint notes a clean unit under a hash of its flags and of every file that it includes | clang-tidy took 10 s on four cores in a second clone, where the first lint took 565. |
| The second suite | About 2,000 core-seconds of simulators, and a third of the timed tests' bookings, by estimate |
| One queue of 43 places for queues of 32 and 11 | Next to nothing yet: see below. |

The preprocessed text would not do as lint's key, since it lacks `NOLINT` comments and macros. `CCACHE_NOHASHDIR` alone also gives hits, but debug information then names another clone's sources.

A plain queue of 43 places could be filled by light tests, which use what they book. Work like that beside the fault tests once failed two of them in each run.
So light tests share a ctest resource of 11 slots.

With each test replaced by a sleep of its listed length, the untimed queue takes 15 minutes, and the timed one five. Either old queue alone takes as long, so the guess that one queue would save minutes was wrong:
the fault tests' bookings alone are 27,000 core-seconds. With about three minutes for warm builds and simulators, that makes 23. Twenty would need fault tests to share their cores.
A test with no entry in `tests/times.txt` does not fail the gate, as was proposed, but takes its release build's.

## Three fragile tests

**A microsecond on shared cores.** `test_end_us_places_an_arrival` failed once under AddressSanitizer, with spins that ended 1 to 13 us late. It now runs unchanged in the release build, on four cores of its own.
Its lower bound stays in every build, as `test_no_arrival_comes_before_its_end_us`. It catches `placed-end-is-late.patch`.

**Two collectors away.** Readers took 1.50 to 1.64 s of the two that are promised. The test is unchanged, and the product's wait went from 1.5 s to 1.2. See [the price](sick-collector.md#giving-up).

**`test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write`** kills a run, damages one collector's write-ahead log, and demands a doubt about the last step. It had failed twice on a crowded machine, and passed 120 times here.
The first guess was that slow kills let the stopped collector catch up. Gaps of 2 to 300 ms between them changed nothing.
A pause of 0.3 or 0.4 s before the first kill failed it, and so did a kill just after the database file had changed. The log had then reached 48 pages and been checkpointed, so damage to it lost nothing. The step had two copies, and `saved` was right.
So the test was wrong. It now holds a read transaction on that database, which keeps the whole run in the log, as it is when the old test is not slowed. Its assertions are the same. It passed with pauses from 0 to 5 s, and catches `old-disk-proves-absence.patch`.

## A check before a merge

`make check` runs the tests behind 18 of the 23 faults, and would reliably catch about seven. It was meant to take three minutes on eight cores. Run one after another on four crowded ones,
its end-to-end tests took 7.5, since a schedule books every core. Its waiting tests now run side by side, which has not been timed.

## Evidence

A failed test's folder was already kept, but a schedule's stores were on disks that end with its namespaces. They are now saved with the history, and take about a megabyte.
A gate that fails copies its logs out of the clone.

## The first whole run

`tsan.e2e_simulated_histories` failed in the stage of the simulators, beside the archive's compilers and other work: its run left 16 records undelivered. Its nodes are simulated, but its collectors are real,
and a run waits only two seconds for them at its end. lastin kept its promise by leaving a file. The test has a real deadline, so it now runs among the fault tests, with its workload, seed, limits and builds unchanged.

The same run found two faults of the product: [a sliver of totals](bugs/sliver-of-a-window-is-a-quick-peer.md), and [an agent that fell behind](bugs/like-runs-copy-a-minute.md). It took 28 minutes, of which the untimed tests took 16, with partly cold sanitizer builds.

## The second whole run

It failed four entries. Two were the product's: [dense delays](bugs/dense-delays-go-unexamined.md) and [an overdue root](bugs/overdue-root-reads-running.md). The other two showed faults of tests.
Three cores' worth of time was stolen for minutes, and that did not follow the gate's own load: 2.8 cores with 19 busy, and none with 31.

**The witness of `test_c[openmpi-threads]`** had failed 8 of 10 runs in such a spell, for 0.4.0 too. It did not see a second thread's start, and dropped its losses if it ended before it was joined, though by then it had held up other ranks' threads.
The kept run shows that: rank 1's thread began 3.5 ms late, the other ranks waited as long, and the witness gave rank 1 0.4 ms. It now notes the start, and the time in each call for which the thread was kept from its core. A first version dropped a whole call if it also slept, and the model that checked it found a false failure in five runs.
That trial is then a miss and no wrong answer, and [the product was mended too](bugs/sleep-is-taken-for-a-join.md). The limits are unchanged, and the test catches `delay-beside-a-thread-is-a-neighbours.patch`.

**A cut that took five seconds to make.** The schedules cut one sender after another, with a shell and a process for each. In `lost_root` the run timed out 4.3 s after the first was cut, and the last was cut 0.9 s later.
The root rightly left out a host that it could still hear, and `every_lost_host_is_named` failed. All processes are now started first, and then told together. The checks and the cut's length are unchanged, and the schedule catches `hosts-beyond-a-cut-are-not-asked.patch`.

## The third

It took 25 minutes with warm caches, and failed three tests under AddressSanitizer. Two were old faults of the product: [a stop in the pause detector](bugs/stop-in-the-pause-detector-is-lost.md), and [a cut after a walk](bugs/cut-after-a-walk-leaves-a-delay-unknown.md).

**`delayed_ranks_are_the_cause` refused a right answer.** Rank 2 was delayed by 3 ms. Rank 1, which needs nothing of it, lost its core for 3.0 ms by its own clocks, and arrived 0.2 ms later. It was charged the 2.4 ms of that which followed its halo's sending.
The check excused a stall only if it was charged nine tenths of the delay. It now also does if the witness shows that the charged rank arrived after the delayed one and its receiver, and lost its core for that long.
No other rank's op may have the delay, as before. The model that checked this found that a tiny charge would pass, so the causes must also add up to nine tenths of the delay. The check catches `delay-is-a-far-ranks-stall.patch`.
