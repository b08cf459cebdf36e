# polling-hides-a-slow-node

Open. Found by a model testing f06a1ec.

## How it showed

On the runtime, one node's own thread always works 30 ms and the others' 10. `top` charges it if they call `wait()`, and not if they poll `triggered()`.

## Cause

A poll is no call of the node, so the waiting is part of the stretch, which then takes as long on all nodes.

## Weighed, and not built

Ending a stretch at each event that was polled for would cut the work of a program that polls as it works at a random point, and give false causes.
Telling the two apart needs the time of each poll, and an `Event` knows neither its node nor that node's clock.

## Test

`test_a_node_that_is_always_slow_is_charged_although_the_others_poll` in `tests/e2e/known/test_runtime.py`.
