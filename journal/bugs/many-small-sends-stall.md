# many-small-sends-stall

Fixed. Found by a model testing b8ab7e0.

## How it showed

An op that sent 400,000 short messages, or an event that released 400,000 ops in several orders, kept the node's lock until the node was taken for dead.

## Cause

Each message past 64 MiB scanned all brakes, and each op was inserted into a sorted vector.

## Fix

Brakes are pruned when their vector is full, and ops are sorted once.

## Test

The two `...CostLittleMore...` tests in `tests/sim/flow_test.cpp`.
