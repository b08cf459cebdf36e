# follow-ends-before-last-records

When `mpirun` was killed, `--follow` ended with 0 before the run's last records.

Fixed. Found by a model testing 1593be0.

## How it showed

It printed about half of the generations that were saved in the end.

## Cause

The launcher left its note while agents on other hosts still wrote, and readers took a note for the end.

## Fix

A follower takes a log that is not closed for ended only once its root is silent too. A wait in the launcher was considered, but needs a limit,
and slows every failure. It costs a follower up to 1.2 s more after a root is killed.

## Test

`AFollowerWaitsForARootThatOutlivesItsLaunchersNote` in `tests/store/evidence_test.cpp`.
