# ops-escape-flow-control

Fixed in part. Found by a model testing 1593be0.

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

At first a program hung if over 64 MiB were asked for only after such a successor had run. Now a node that holds an op
back has the world tree polled (`Standstill`). If every node has only waited for eight ticks, and has no silent peer, its limit doubles. Each doubling takes
about 2 s. A program with ops that never rest, or whose own thread blocks by other means, can still hang so.
A tester then got all mail piled up on a late receiver that had once polled, or whose logger waited. Such a node now
counts as waiting only after 30 s, and twice as long each time. A cut between two other nodes had done the same.

## Tried

Holding every spawned op hung a tester's program, whose next op told the receiver to ask.
A timeout alone would let mail pile up on a receiver that waits for a third node.
Holding spawned ops from 8 MiB was rejected: that pattern is common at such sizes, and follows the manual.

## Still open

The hang under Cost. See `test_held_ops_go_on_while_the_own_thread_blocks_outside_lastin` in `tests/e2e/known/test_runtime.py`.
