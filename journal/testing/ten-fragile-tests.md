# The ten tests that were likeliest to fail

A model ran them on four cores of a saturated machine, mostly beside one or two of the others. So the timed ones never had cores of their own, as they have in the gate.
Under **stops**, one of the test's processes was stopped for 2 to 47 ms, about four times a second. Under **load**, a process spun for as long, as often.
The counts are small: ten runs without a failure still allow a rate of one in four.

| Test | Runs | Failed | Why, and what was done |
| --- | --- | --- | --- |
| The six MPI schedules | 22 in release, most under load, and `mpi_hosts` once under ThreadSanitizer | 1 | The product, by a change of that hour: [ranks that `mpirun` ended were named as holders](../bugs/launchers-victims-hold-up-the-job.md). Mended. The older, rare failures did not show. |
| The hog | Under stops: 2 in release, and 10 under each sanitizer | 1 | Too many trials were void, while a schedule shared its cores. No wrong answer showed. [Collectors' turns are now cut](../bugs/hog-put-on-lastin.md), which the sanitizers' runs had. |
| A lost core | Jobs under stops: 34 in release, 20 under AddressSanitizer, 10 under ThreadSanitizer | 3 | Misses, and no wrong answer, while other tests shared its cores. In those that were read, the step had no cause. Not mended: see [crowded-cores-hide-delays](../bugs/crowded-cores-hide-delays.md). |
| The limit on void trials | With the hog, in release | The same 1 | The witness showed other programs on the ranks' cores, so the limit did what it is for. Unchanged. |
| Flat memory | 3 under load | 0 | Unchanged. One flat stretch still suffices. |
| A throttled interface | 12 under stops | 0 | Not mended. See below. |
| The accounts | 2 of each under stops. Then the rare phase and the drift 10 times in each build. | 1, then 0 | The test. See below. |
| Two collectors away | 3 under load | 0 | Unchanged. A reader waits 1.5 s for a slow first answer, so a stall of 0.4 s still fails it. |
| Files and phases | 13 under stops, and 1 without | 0 | Those stops missed the waits. A stop placed in them showed [the product's fault](../bugs/brief-stop-hides-a-file.md), which is mended. |
| The brief stop | 2, and then 10 in each build, under stops | 0 | It has a witness now, and runs among the fault tests. |
| Successors and persistent collectives | 3 under load in release, and 10 under stops and ThreadSanitizer | 0 | Unchanged. It still has no seeded case. |

The refusal in the second part of `test_mpi_waits.py` under AddressSanitizer still has no cause. Three of that part's ten tests ran ten times each in that build, and passed.
One other test of `test_mpi_edges.py` failed once, on a keeper that stayed a zombie. The model's own driver had adopted it, and reaped nothing.

## Tests that changed

| Test | Before | Now | Patch that it catches |
| --- | --- | --- | --- |
| Drift, and a rare phase | The op had to lead, at 0.8 to 1.2 of its cost. Beside load, pauses truly cost 3.6 s and the drift 3.1, and lastin said 3.2. | Rows that are no op may lead, by no more than the stalls that the ranks saw. The lower limit leaves out late wakings of over 1 ms. Without stalls it is the same check. | `drift-is-undercharged`, `rare-phase-is-one-ranks` |
| The brief stop | Any cause would do if lastin's own chain did not show node 2's message. | Not if the nodes' clocks show that node 2 went on after the others had arrived. | `stopped-reader-is-off-the-path`, which the old form passed |
| `Step.verdict` | Where the culprit's loss was unsure, a `profiler` cause of any size on a healthy rank was a miss. | Over 1 ms it is a wrong answer, except in the first sum, which has the look-up. | None |
| `ASuccessorKnowsCommunicators...` | It asked for the delay's name only after the longer pause. | After both. | None |

## A slow link between ranks that share cores

[margins.md](margins.md) guessed that the union of the two ends' absences would mend this. The timelines cannot give that: a thread notes only how much of a whole call it lost, and not when.
So the sum is the only sure bound, and a smaller one could blame a healthy link. It needs the probe to note its losses within a long wait.
