# lost-cores-hide-own-delay

Fixed. Found by a model testing f06a1ec.

## How it showed

Hogs took 12 ms from every rank, and one rank also worked 12 ms more. That work read as a delay of all ranks.

## Cause

The rank's lost core was taken off its run, but the peers' were left in theirs.

## Fix

Peers also tell their excess without their lost cores. As much comes off the common part as the rank lost itself.

## Test

`CoresThatAllLostHideNoDelayOfOne` in `tests/agent/uneven_ranks_test.cpp`.
