# chain-leaves-a-lagging-rank

Fixed. Found by a model testing 1593be0.

## How it showed

Where messages come in no fixed order, a rank that had lost 50 ms was in no cause: about 1 HPCC stop in 45.

## Cause

Any rank may end a brief wait, however far ahead it is, and the walk went on there.

## Fix

The walk notes that it has left a rank that lagged. If it then names under half of that, a second walk stays with such ranks, and is kept only if it
names more. A first walk that finds its cause is unchanged, which is where [the earlier patch](../mpi-misses.md) lost. The probe need not tell of wildcards.

## Test

`ABriefWaitForAnyMessageDoesNotHideWhyARankLags` and `ALossThatAWaitAbsorbedIsNoCauseBesideWaitsForAnyMessage` in `tests/agent/walk_test.cpp`.
HPCC itself was not run again.

## Cost

A second walk for such a generation. It shares the first one's allowance of time for asking other hosts.
