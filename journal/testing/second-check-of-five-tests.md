# A second check of five replaced tests

A model that wrote none of them read the changes in [stalls-outside-mpi.md](stalls-outside-mpi.md) and the soak's, and judged nine saved histories again.
It built nothing and ran no program of lastin's. Patches in `sabotage/` were only seen to apply. All nine histories were recorded before 20b4461 or have no held fault,
so `hold` and `release` were judged by reading.

| Change | As strict? | The witness | A correct product |
| --- | --- | --- | --- |
| The slow message (44dd5af) | Yes. The checks and the 400 ms are the same. | None is needed. | The thread is joined after the barrier, which its message precedes. So it cannot hang. |
| `record_blames_the_missing` (91531ff) | Yes. The limits on the record are the same, and a longer search also judges more records. | The guest's own times, with no wait for lastin between them | Old and new agree on all 2,164 saved cases, but in none was the search longer. |
| `status_names_the_missing` (91531ff) | Slightly looser, for cuts under MPI only. See below. | The ranks' logs | It only passes more. |
| `delays_are_the_cause` (91531ff) | Slightly looser than 473dab7. See below. | The nodes' logs. The size of the record's first cause chooses how far back they are read, but excuses nothing by itself. | All 273 right records pass. |
| `hold` and `release` (91531ff, 20b4461) | Limits, workloads and seeds are the same, and no fault is shorter. But see below on slow answers. | When `status` began, and not what it said | They give up after 30 and 60 s, within the nodes' 120 s. No cut of TCP is held. |
| The demo (aebb38d) | **No**, for the first and perhaps the last step. | `ocean`'s log | As before, it fails if another node's stall in step 170 takes the delay off the path. |
| The soak (76e522b) | **No**, and it was mended. Its usual faults, their odds and their times are the same. | The schedule's own times | It may fail if a killed collector needs over a second to catch up as the job ends. That is not new, and the soak is not in the gate. |

## What is looser

- **The demo.** Step 0's bound begins with the script, so it holds the whole MPI run. If the demo explains step 0, that check cannot fail. The last step's bound holds the exit and three commands.
  The record of step 170 is still checked, and `summaries_match_the_records` checks the ranking. A false loss in step 0 would pass. To mend it, `ocean` must log a time before its first step and one after its last.
- **The soak** repaired after an agent's fault too, or after none, and whatever was wrong with the copies. It now repairs only if the last victim was a collector, and `verify` finds one collector `behind` and nothing else.
  That was tried on five made-up answers of `verify`, and in no soak.
- **`status`** may name nobody whenever the lost ranks had entered the last collective. The one saved cut of `mpi_hosts` was such a case, though `status` did name them. So that schedule may not
  notice a `status` that never names ranks behind a cut. The links are still checked, and the runtime's schedules have no such excuse.
- **A slow `status`.** A fault now waits up to 30 s for it. Before, one that always took seconds left no case to judge, which failed the test. This check bounds when it begins, and not how long it takes.

No patch in `sabotage/` names `status_names_the_missing` or the slow message's tests.

## A small false cause before a split delay still passes

For a first cause of at most 0.9 of the delay, 91531ff computes what 473dab7 did. The witness still does not say which node lost the time.
These are of 273 right records. Only 58 of them are from logs with `spawned`, and none of those passes either newer check when falsified.

| The record is changed so that | Passed before 473dab7 | Passed 473dab7 | Passes now |
| --- | --- | --- | --- |
| The next node has the delay | 243 | 49 | 59 |
| The next node has a cause of 1.1 times the delay beside it | 260 | 49 | 63 |
| The delay is in two halves, behind a false cause of 0.6 of it | 0 | 107 | 107 |

## Made stricter again

| Check | Now |
| --- | --- |
| `delays_are_the_cause` | A smaller cause may lead only if the delay is listed as one part of scope `all` and one of the node's, and another node's own clock shows half of the former. |
| The demo | `ocean` logs a time before it makes its runtime and one after the last trigger, which bound the first and last steps. |
| A slow `status` | `status_is_prompt` asks that half of all answers take under a second. They take 30 to 50 ms under ThreadSanitizer. |
| `chains_are_whole` | A record no longer says for itself whether it had to be walked. No schedule of the runtime is quick enough to shed walks. |

`status-is-slow.patch` is caught. `no-rank-is-missing.patch` was **not** caught by `mpi_hosts`: its paused rank is `silent`, and at its cut the ranks' logs showed no missing arrival.
So that check stays looser, and the patch names the test of hangs instead.
