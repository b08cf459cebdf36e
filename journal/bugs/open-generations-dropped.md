# open-generations-dropped

Fixed. Found by a model testing 1593be0.

## How it showed

Past 10,241 open generations the oldest were dropped, although 65,536 may be open.

## Cause

A node kept 8,192 ops and 2,049 older arrivals.

## Fix

The room for arrivals grows to twice the most generations that were ever open.

## Test

`ArrivalsAreKeptHoweverManyGenerationsAreOpen` in `tests/sim/flow_test.cpp`.

## Cost

Memory, only for a node with over 1,024 open.
