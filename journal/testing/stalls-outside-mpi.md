# Tests other than MPI's, under stalls

Whole runs of the gate each failed about two tests. A model read the tests that use real time, but for MPI's, and then ran them on six cores,
about five at once. A real-time spinner took one of those cores for 2 to 50 ms, some six times a second. That shows as queueing, so it
does not imitate a stall that counts as CPU time.

## What failed

| Test | Found by | Cause | Mending |
| --- | --- | --- | --- |
| `test_reading.py`: two copies, not three | A whole run | The product. A run began once two of its folder's collectors answered, and could end before the third had started. Any test that calls `verify` after a short run could fail so. | A run waits for all three, within the same two seconds. `shipper_test` starts one late. |
| A slow first message on the C API | Two of 12 runs under sanitizers | The sender slept before posting, so it reached the barrier as late as the message did. The record was right. | Another thread posts it. The checks are the same. |
| `record_blames_the_missing` in `c_api` | A whole run | TCP held a step for 23.7 s after a cut of 9 s, probably since the cut before had slowed its timer. The check stopped looking at 22.3 s. The record was right. | The program logs its own slow messages, and the check looks until those came. lastin's runtime logs none, and keeps its limit. `five_hosts` too waits for TCP before its next fault. |
| `delays_are_the_cause` in `endings` | A whole run | The delayed node's worker had lost 101 ms by its own clock, mostly before the previous step ended. The witness looked at one step only. | It goes back for as long as the node's log shows it behind. |
| `status_names_the_missing` in `mpi_hosts` | The spinner | The ranks behind the cut had entered every collective that the others had. So no arrival was missing, and `status` rightly listed only the link. | That passes if the ranks' logs show it, and `status` names nobody. |
| The demo | The spinner | Under ThreadSanitizer another step took 1.1 s, and the injected delay is 250 ms. | `ocean` logs its steps. Another may be explained if it can have lost half as much. The first and last steps have loose bounds. |
| `unsure_within_two_seconds` in `endings` | A whole run, at a load of over 70 | One `runs` took 2.9 s, amid reads of 1.5 to 1.7 s. It printed no run, so it polled only once. Probably it got no core, but nothing shows that. | None. |

`mpi_ranks` had as few as one `status` to judge, and none would fail it. `splits` then did fail so, under the spinner.
Each schedule that must exercise that check now holds a fault until one has answered.

## A second check of two replaced tests

**`placed_ends` (eda7108) is as strict.** Its assertions and its counts of judged pairs are the same, and both readings still enclose the
op's end. It catches `ties-are-too-wide.patch`.

**`delays_are_the_cause` (473dab7) is stricter for large false causes, and looser for small ones.** The model falsified 415 right records
from a whole run at a load of over 70, where steps often do lose time:

| The record is changed so that | Passed the old check | Passed 473dab7 |
| --- | --- | --- |
| The next node has the delay | 354 | 85 |
| The next node has a larger cause beside it | 354 | 100 |
| The delay is in two halves, behind a false cause of 0.6 of it | 30 | 151 |

The last row is the intended change: the whole delay is still on its node, and the step did lose half of what the first cause is charged.
But the witness does not say which node lost it. It also had no patch in `sabotage/`, and it failed a right record, as above.
With the longer look back, 271 of 783 such moved delays pass, where the old check passed 687. `delay-is-a-neighbours-relay.patch` fails
141 of 143 cases.

## A second check of the changes to MPI's tests, by reading only

| Change | Verdict |
| --- | --- |
| The witness of lost cores times each whole op (05b7add, a fault test) | As strict. The limits are the same, and it adds only time that the rank's own clock saw outside MPI. The program reads the clock once more in a step. |
| A cause older than the rings (17ea508) | As strict, and the delay must now be an op's. A larger cause needs its rank's time off the core. Rank 1's includes its own sleep, but any cause on rank 1 passed before. It has no patch in `sabotage/`. |
| The search for a job's ranks (e43649f), and the sampler's timer (9a2dca2) | No check was changed. |
