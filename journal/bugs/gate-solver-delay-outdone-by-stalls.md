# gate-solver-delay-outdone-by-stalls

Fixed. Found by a whole run of the tests at 1593be0.

## How it showed

`delayed_ranks_are_the_cause` failed once in 21 under ASan. Rank 3 had 3 ms injected, and the record charged rank 0 with two stalls of 2.67 and 2.45 ms.

## Cause

The check held only the larger of another rank's causes against the delay, and had no witness of that rank's time.

## Fix

The solver reads its CPU clock around steps with a delay. Another rank's stalls explain the step only if they add up to nine tenths of the
delay, and its own clock shows nine tenths of them. The failed history is gone, so it is not shown that its record was right.

## Test

`test_real_processes[mpi_hosts]`.
