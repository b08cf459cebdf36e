# ops-escape-flow-control

Fixed. Found by a model testing 1593be0.

## How it showed

Ops that spawned their successor, or sent after an event, piled up all 600 MiB on a late receiver.

## Cause

Only an op's own end was held back, and only for effects that left at once.

## Fix

Past 64 MiB, or 65,536 generations, an op that sends or arrives in any way is held, and so are the ops that it spawned.

## Test

`Runaway` in `tests/sim/flow_test.cpp`.

## Cost

A program that sends over 64 MiB to one node, and receives only in an op that the sender spawns, now waits for ever if
its peer does the same.

## Tried

Holding spawned ops from 8 MiB was rejected: that pattern is common at such sizes, and follows the manual.
