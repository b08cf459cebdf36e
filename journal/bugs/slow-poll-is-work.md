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

## Left

Such a stall between two polls looks just like work. So does one inside a failed poll of a rank that has a window.
