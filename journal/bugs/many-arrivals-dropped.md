# many-arrivals-dropped

Fixed. Found by a model testing 1593be0.

## How it showed

With 4,000 arrivals a node, half of a healthy run's generations were dropped.

## Cause

Every arrival took a place among the 2,049 that outlast the ring.

## Fix

Only a node's latest arrival at a generation does, since no other can head a chain.

## Test

`ThousandsOfArrivalsAGenerationAreAllSaved` in `tests/sim/flow_test.cpp`.
