# work-between-polls-is-waiting

Open. Found by a model testing 1593be0.

## How it showed

A rank works for 40 ms longer, in pieces of 200 us between failed polls. The cause is a wait of unknown cause on that rank.

## Cause

A run of polls is one wait, unless a gap in it is over a millisecond.

## Tried

Nothing was built. A loop that spins between polls while it waits has the same timeline, so a lower limit would charge waiters. The probe would have to keep
the time between polls, and the walk count it as work only where no peer ended the wait.

## Test

`test_a_rank_that_works_longer_between_polls_is_the_cause` in `tests/e2e/known/test_mpi_answers.py`.
