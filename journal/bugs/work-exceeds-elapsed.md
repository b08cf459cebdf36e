# work-exceeds-elapsed

Fixed. Found by a model testing 1593be0.

## How it showed

After a stall of 10 s, 49 healthy steps of 148 ms showed 1.5 s of work.

## Cause

A run of an op, or a wait, is booked whole in the window in which it ends.

## Fix

The reader moves what a window holds beyond its length back to before it (`node_times.cpp`), so stored runs are mended too. Splitting in
the agent was rejected: it learns which op is running only at the next call. Cost: `profile --by node` decodes all of a run's totals.

## Test

`test_the_steps_after_a_stall_are_balanced` in `tests/e2e/test_one_account.py`.
