# gate-last-rank-has-no-witness

The test is replaced. Found by a whole run of the tests at f195e2d.

## How it showed

`last_rank_is_the_truth` failed in `mpi_lost_agents` under TSan, at a load of about 50. In 2 of 694 blocking calls the named rank had read its own clock
41 and 238 us before another. The check allowed one.

## Cause

The solver read its clock only before a blocking call. A rank that is interrupted between that reading and the call does enter last, and the check could
not tell that from a wrong answer. So it allowed one wrong rank and 0.1%, of any size, and three and 0.1% more if the record itself showed a stall.
The failed history has no second reading, so it is not shown that its two records were right.

## Fix

The terms of a blocking call lie on a page that is protected just before it. The library's first read of them faults, and the handler reads the clock.
So every entry lies between two of the program's own readings, and the named rank's second reading must not be before another's first, with no exception
and nothing taken from the record.

On a loaded machine the two readings are 12 to 29 us apart (medians of five histories in three builds), which the fault adds to each blocking call. An error
within that would pass, so the rank whose first reading led by 5 us must also be named in all but 5 calls and 0.5%. For such short gaps that is looser than before.
In those histories 1 of 12,138 was not: it led by 10 us, and the named rank's readings were 49 us apart.

## Tried first

Each call's time off the core, as a second condition of the old excuse. It was written and not run: it cannot say where in the call the time was lost.

## Test

Every `mpi_` schedule of `tests/e2e/test_history.py`.

## Second check

A model that had not written the change checked it at 9b482d4, with `mpi_agents` in the release build on a loaded machine. The old check ran with the old solver.
The new check is sound, and stricter for errors wider than a bracket. It is looser for narrower ones, as said above.

| The agent names the last rank but one | Old check | New check |
| --- | --- | --- |
| In every 600th generation (`runner-up-is-seldom-last.patch`) | Failed in 3 of 3 histories, with 4 to 7 wrong calls where 2 to 4 are allowed | Failed in 3 of 3, on each of the 17 wrong blocking calls. It also failed `mpi_lost_agents`. |
| In every blocking call that the last rank led by 5 to 6 us | Failed in 2 of 3, with 16 and 26 wrong calls | Failed in 2 of 3, but its brackets showed only 2 of 26 such calls, and the share allowed the rest. |

- In 1.5 to 4.3% of the blocking calls with a lead over 5 us, the runner-up's bracket reaches past the leader's first reading. Only the share judges those,
  and it allows 5 and 0.5% of all calls, where the old one allowed 1 and 0.1% of the blocking ones, and 3 and 0.1% more on the record's word.
- A missing second reading counts as infinite, even for a call that returned. If the fault stopped coming, only the share would be left, and nothing would say so.
  None was missing in these 15,200 blocking calls. The check now fails on such a call.
