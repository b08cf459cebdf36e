# delays-lost-among-workers

Open. Found by a model testing 1593be0.

## How it showed

In 630 barriers of random simulated workloads with one long delay, 3 with several workers do not name it, or name it
only in pieces.

## Cause

An op that queued follows one branch. Excess that its kind saw before the latest trigger, of any barrier, no longer
counts for its precondition.

## Fix

None yet. Counting it until every barrier has triggered would hide later delays behind a barrier that is seldom or
finished.
