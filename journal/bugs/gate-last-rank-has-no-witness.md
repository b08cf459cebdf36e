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
