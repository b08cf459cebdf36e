# set-up-counts-as-steps-work

A long set-up counts as work of the first steps, so `profile` and the job's last lines give a wrong load balance.

Fixed. Found by a model testing 1593be0.

## How it showed

Rank 0 reads input for 3.1 s, and then two ranks make 300 equal steps in 3.2 s. The job's last lines and `profile
--summary` give a load balance of 76% and an efficiency of 69%. `profile --by rank` has rank 0 working for 5.9 s of the
3.2 s, and keeps it first when rank 1 is a fifth slower in every step. Without the set-up the figures are 100% and 97%.

## Cause

Read from the figures: a run of an op is booked whole in the window of totals in which it ends, and `add_window` in
`src/query/commands/profile/profile.cpp` shares that window out by time. A long stall in the middle of a run does the same to the steps
after it.

## Fix

As for [work-exceeds-elapsed](work-exceeds-elapsed.md). The first form of that fix passed over rows with no runs, and so missed the
waiting ranks: under MPI a run is counted as its call begins, and the wait when the call ends.

## Test

`test_the_steps_profile_leaves_out_the_set_up` in `tests/e2e/test_spells_and_ranges.py`.
