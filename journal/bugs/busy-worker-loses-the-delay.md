# busy-worker-loses-the-delay

Fixed. Found by a model testing 1593be0.

## How it showed

A delay of 300 ms was lost behind three runs of one op, on a worker that background ops kept busy.

## Cause

Excess that a kind's previous run had seen did not count for the next, so the second run followed the worker.

## Fix

It counts until the next trigger.

## Test

`ADelaySurvivesSeveralRunsOfOneOpOnABusyWorker` in `tests/sim/release_test.cpp`.

## Cost

A trigger of another barrier between the runs can still lose it: see delays-lost-among-workers.md.
