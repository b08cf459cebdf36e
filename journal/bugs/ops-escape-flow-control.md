# ops-escape-flow-control

Fixed. Found by a model testing 1593be0.

## How it showed

Ops that spawned their successor, or sent after an event, piled up all 600 MiB on a late receiver.

## Cause

Only an op's own end was held back, and only for effects that left at once.

## Fix

Past 64 MiB, or 65,536 generations, an op that sends or arrives in any way is held. So is the next op of its name that it
spawns, directly or through others.

## Test

`Runaway` in `tests/sim/flow_test.cpp`.

## Cost

A program hangs if over 64 MiB are asked for only after such a successor has run.

## Tried

Holding every spawned op hung a tester's program, whose next op told the receiver to ask.
Holding spawned ops from 8 MiB was rejected: that pattern is common at such sizes, and follows the manual.
