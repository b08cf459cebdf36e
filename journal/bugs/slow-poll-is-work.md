# slow-poll-is-work

Fixed. Found by a model testing f06a1ec.

## How it showed

In 2 of 520 trials a rank that only polled was charged with its whole wait, of 4.6 and 6.0 ms. Its own clocks showed no loss.

## Cause

Only a millisecond on the CPU at one go starts a run of polls anew, so the likely trigger is a stall that the virtual machine counted as CPU time. That was inferred, and not reproduced.
The millisecond counted from a poll's start, so time inside MPI was taken for the program's work.

## Fix

It counts from the poll's return.

## Test

`TimeInsideAPollIsNoWorkBetweenPolls` in `tests/agent/poll_run_test.cpp`.

## A stall between two polls

It began a new run, so the wait before it became work, and the poller was charged up to twice the stall. A spin between two polls shows it every time:
`test_a_poller_is_charged_only_for_how_late_it_took_its_message` in `tests/e2e/test_mpi_uneven_models.py`.

| Option | Against it |
| --- | --- |
| No piece ends a run that has waited | Real work of any length then reads `unknown`, and counts as waiting in the totals. |
| Write the wait, the piece and the last poll as three stretches | The first has no sender yet, so a late sender is not named, and the poller pays for the whole piece. |
| One call, with the piece marked inside it | A new kind of mark. |

The last was built. The walk goes to the sender, and the poller is charged for what lies after the send. The totals count the piece as work.

Likewise, 20 us between the last poll's start and a blocking call made work of the whole run, even if the core was lost meanwhile. Only time on the CPU counts now, from an eighth of the run.

## Left

A stall within a loop's first 0.25 ms, or 32 times as long as the wait before it, is work as a whole, like one just before the loop. The rank did lose that time.
