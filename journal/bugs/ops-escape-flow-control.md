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

At first a program hung if over 64 MiB were asked for only after such a successor had run. Now a node that holds an op
back has the world tree polled (`Standstill`). If every node has only waited for eight ticks, and has no silent peer, its limit doubles. Each doubling takes
about 2 s.

That still hung a program whose own thread blocks outside lastin, or whose other ops never rest. No node can tell those from a receiver
that is late. So the limit also doubles when one op has been held for 30 s, and each further time takes four times as long.
A receiver that asks for nothing for 10 minutes can thus be sent 256 MiB by each such sender, and 1 GiB in an hour. One that is only slow keeps the limit,
since a held op now goes on as soon as the mail is under it.

## Tried

Holding every spawned op hung a tester's program, whose next op told the receiver to ask.
Taking a node that had once polled, or whose logger waited, for one that only waits piled all mail up on a late receiver. So did a cut between two other nodes.
Taking it so only after 30 s left the hangs above.
A timeout alone, that only doubles, would let 8 GiB pile up in an hour.
Holding spawned ops from 8 MiB was rejected: that pattern is common at such sizes, and follows the manual.
