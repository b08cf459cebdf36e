# A second reading of the checks of causes and accounts

A model that wrote none of them read the checks that were replaced between ab83383 and b0ca675.
Their authors' accounts are [causes on a crowded machine](causes-on-a-crowded-machine.md) and [margins](margins.md).
Each patch below was applied to the release build, and caught in its one run.

| Check | Verdict | Patch |
| --- | --- | --- |
| `causes_are_their_links` under MPI | Stricter on the whole, but looser in the three places below | `common-delay-is-jitter`, `ranks-cause-is-a-little-short` |
| `is_the_fault` | As strict without stalls. With them, its limit can fall from 270 to 68 ms. It allows for the worst 16 steps anywhere before the fault, even if lastin slowed them. | `called-step-loses-an-eighth` |
| Ranks' charges in `test_mpi_accounts.py` | The upper limits are looser by each rank's stalls, whatever kind of cause is charged. Stalls count even where they delayed nobody. On shared cores they were 5 to 38 ms beside limits of 160 and 200, and for `spread` 321 ms beside 351. | `rare-phase-is-one-ranks` |
| Drift on all ranks | As strict: the same fifth, of a truer cost | `drift-is-undercharged` |
| Nothing unexplained in an output | As strict until records of over 2 ms add up to a tenth of the step. Then it is looser, since a stall that already has a cause also excuses as much unexplained time. | `an-eighth-is-unexplained` |
| `ThatAHaloTellsHaveNoCauseIfTwoFit` | Its promise changed. The new tests ask for the exact rank, and still for `unknown` behind a fold. | None |
| `OwnTime.ALongTurnIsSpentOnlyOnce` | Its input changed with the promise: time that fits in either of two losses need no longer be lastin's. A new test checks that no turn is spent twice. | None was run |
| `Step.verdict` in `bench/mpi/own_clock.py` | Looser, as below | None |
| The broadcast in `slow_files.c`, host 0's status, `TheWorldsRestIsDropped...` | As strict | None |

The other changes to tests only add cases or helpers.

## The sum of an MPI cause

The refusal of `side` 471 was the check's fault. `world` 4702 has the same run, with 331 us common and 142 us of the rank's own.
In the longer generation the first is jitter, by a rule from a1d59e3, and the second is under a tenth of the first cause.
That split is lastin's own word. It was not checked against the witness, and the rule entered the docs only after the failure.

The model made 18 kinds of edit to 512 records of real jobs and 900 of simulated ones. Some edits give a record that could be true.

| Refused by | Edits |
| --- | --- |
| Both checks | 19,339 |
| Only the new | 6,094 |
| Only the old | 483 |
| Neither | 6,933 |

Where the new check is looser:

- A further run with 0.3 to 1.5 ms of excess is in no cause: 413 of the 483. At 5 ms the new check refused every one.
- A rank's cause is relabelled as one of all ranks: 46. Both checks pass most such edits.
- A rank's jitter grows with its run's stalls. So a common cause of 3.5 ms passed at a tenth of that, beside a stall of 3.3 ms.

None was tightened. By `end_work` and `split_excess`, right records can have each shape.

Both checks let two scopes charge the same time: a doubled cause of all ranks passed the new one in 305 of 1,886 cases.
Holding the op's causes together to its runs' excess leaves 2, and refused none of 1,930 unedited causes. The check's author took that bound.
Neither check notices that an op's only cause is missing.

## The test of drift hardly tests `drift_ns`

The first patch took 30% off `add_drift`, and the test passed. In three runs `drift_ns` was only 6 to 18% of the op's cost, and most was `standing_ns`.
So that function could return nothing, and the old and new tests might both pass.
The op also reads "always slow", although it is healthy for 150 of its 400 steps. That is not mended.

## A step that a halo tells can now name another late rank

800 simulated jobs of eight ranks had up to five delays of 20 to 80 ms in one generation.
A cause counted as right if the step was shorter without the named rank's delays.

| Slow steps | Before 9eef6f7 | After |
| --- | --- | --- |
| `unknown` | 2,078 | 693 |
| Right, by over half of the charge | 316 | 1,559 |
| Right, by less | 3 | 15 |
| A rank that was late, but the step is as long without it | 82 | 212 |
| A rank that lost under half of its charge | 0 | 0 |

So 130 steps went from `unknown` to a misleading cause. Among named steps, that kind fell from 20% to 12%.
In the cases that were read, delays overlapped. For example, rank 7 lost 62 ms in step 90, and rank 2 lost 55 ms in step 91 meanwhile. Rank 0's step 90 waited for rank 7, but names rank 2, which is on the collective's path.
That is not mended. It would take a walk from the timed rank's own call.

## A healthy rank's name can now count as a miss

Since 6666220, if under 1 ms of the culprit's loss is sure to lie in the step, any other rank may be named, with any kind and size of cause. By its author's count that is 5% of the trials on a busy machine.
`test_a_rank_that_loses_its_core_is_named` is a fault test, allows one miss a job, and has no other check for a healthy rank. `bench.mpi.waits` does not count such a verdict against lastin at all.
The other tests call `names_a_healthy_rank` first, and are as strict.

The failure that led to it had a `profiler` cause. Excusing only that kind would restore the rest.
That has since been done. A stall on another rank's CPU clock inside a call is unseen too, so a right record can still fail, as it could before.

## Two tests of accounts need their cores

With no patch, and compilers on their four cores, the tests of a rare phase and of drift each failed once: the first row was not the op. For the phase it was `relay`, and for drift a row with no op.
They passed in the next run. Neither sets witnessed stalls aside when it takes the first row. `ctest` gives them six cores of their own.
