# gate-solver-delay-outdone-by-stalls

Fixed. Found by a whole run of the tests at 1593be0.

## How it showed

`delayed_ranks_are_the_cause` failed once in 21 under ASan. Rank 3 had 3 ms injected, and the record charged rank 0 with two stalls of 2.67 and 2.45 ms.

## Cause

The check held only the larger of another rank's causes against the delay, and had no witness of that rank's time.

## Fix

The solver reads its CPU clock around steps with a delay. Another rank's stalls explain the step only if they add up to nine tenths of the
delay, and its own clock shows nine tenths of them. The failed history is gone, so it is not shown that its record was right.

A model that checked this found an older hole: `sabotage/delay-is-a-neighbours-stall.patch` gave all 23 delays to a healthy rank, and the check held, since one large enough cause on any rank
excused a step. Now fewer than half of a history's delays may go to a rank whose own clocks show no such loss. The patch gives 22 of 22, and six clean histories 0 of 55. A single such step was still excused,
since a stall can count as CPU time. [Now none is](../testing/restored-checks.md).

## Test

`test_real_processes[mpi_hosts]`.
