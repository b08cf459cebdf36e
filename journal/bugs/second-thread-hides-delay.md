# second-thread-hides-delay

Fixed. Found by a model testing 1593be0.

## How it showed

A logging thread took over the chain, and 200 ms on the main thread read as 4 to 8.

## Cause

All threads of a node shared one stretch and one origin.

## Fix

Each thread has its own. One that never waits goes on from the thread that waited last, so that a helper which arrives
for the step stays on the step's path.

Threads that wait and use the same ops or barriers take turns on one path. With a path for each, a pool's idle time
became a cause, as a tester found.

## Test

`ASecondThreadDoesNotHideTheDelayOfTheFirst` in `tests/sim/program_test.cpp`.
