# Causes on a crowded machine

Written by a model.

## The problem

`causes_are_their_links` refused 1 case of 25,618 in `mpi_outages`. An op of 402 us had a cause of all ranks, and another run on the path had 472 us of excess and was in no cause.
The world's record of that run shows why: 331 us were common, which is [jitter by design](../bugs/all-slow-ranks-blamed.md), and the rank's own 142 us were under a tenth of the first cause.
The check had never allowed for common jitter in a run that is left out. It passed most such runs only by an allowance of 250 us for unlisted stalls, though a walk lists every stall.

## Making it common

`tests.history.stalled` saves simulated jobs with random stalls, spells of load and faults into real stores, and runs the six checks that need no truth.
The old check refused 489 cases in 3.6 million MPI records, in 83 of 650 jobs. The first 400 jobs had only stalls. The 23 refusals that were read were of two kinds:

- The jitter above.
- On a folded chain, a cause had a hidden run while a listed run was the other scope's. The check took every listed run for the cause's.

The other five checks refused nothing there, and none refused any of 1.6 million records of the runtime.

## Options

| Option | Outcome |
| --- | --- |
| Charge the common part of every unusual run | Not built again. It lost before, by splitting a busy host's jitter between two scopes. |
| Allow 500 us for each run | Not built. It leaves the folds, and a rank's cause could lack that much too. |
| State what each scope must hold, in `tests/history/mpi_causes.py` | Chosen. A rank's cause has its runs' exact lengths, but for the path's earliest. Its typical time is checked too. |

Twelve kinds of wrong edit were made to sampled causes of 39 jobs. Some edits change nothing, or give a record that could be true.

| Refused by | Edits |
| --- | --- |
| Both checks | 18,095 |
| Only the new | 9,446 |
| Only the old | 179 |
| Neither | 10,668 |

So the new check is not stricter in every case: an edit can look like jitter, or like a run in the fold.
A second model found that both let a pair of causes charge the same time twice, which is now refused too. No check refused any of 1.5 million records from 300 further seeds.
The new one catches the patches `common-delay-is-jitter` and `ranks-cause-is-a-little-short`.

## Two faults of the product

Both were found by reading the check beside the code, and have unit tests. No recorded run showed either.

- A folded run that was listed for its `profiler` cause lacked the `relay` stall that was charged after that. The op's cause was then less than its links.
- Older links were added to a folded chain unless a cause had their label. But the places of `(main)` have a label each and are summed as one op, so the chain could gain a run that its cause lacks.

## Causes were let off more than had drifted

No history broke a bound of `totals_charge_only_lost_time`, so the share of each bound that was used was measured, over 624 rankings of real runs.
Three stayed under a quarter. That on `drift_in_causes_ns` reached 0.46: `top` took 442 ms off the nodes' causes, for a drift of 10 ms. The rest was in no row.

Delays off the path lengthen the peers' mean, so a node without its causes looked quicker than they by more than the drift. A slice's causes are now let off no more than its drift is charged.
`test_causes_are_let_off_no_more_than_drift_is_charged` had 202 ms for 67 before.

## What is left

When all ranks lose just under the jitter's bound in each of a generation's ten runs, up to 5 ms are in no cause. `docs/answers.md` now gives that bound.

Of 135 real schedules, up to six at once on eight cores, one failed: `delayed_ranks_are_the_cause` in `mpi_hosts` under ASan.
By the witness, the delayed rank was 1.9 ms ahead of the last, which the record names rightly. That one spent 3.5 ms in `MPI_Sendrecv`, and its clocks show that it lost its core in that step or the call before.
The load had made 0.75 ms typical for that call, so the stall passed for jitter, and the causes held only 1.7 ms of the 5.1 that were lost.
Work is charged for a lost core however much its op varies (`stall_ns`), but `Walker::end_wait` had no such rule for a call.
It now has. `AStallIsNamedInACallThatVariesWidely` gave the same record without it. That this was the real run's cause is inferred, since its timelines are gone.
