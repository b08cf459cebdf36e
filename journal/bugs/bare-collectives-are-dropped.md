# bare-collectives-are-dropped

A limit, which the manual states: memory is bounded, and ranks never wait. Found by a model testing 1593be0.

## How it showed

One rank makes 15 million barriers a second, and two thirds read `dropped`, with their reason.

## Cause

The agent reads fewer than that in a second.

## Tried

[Spilling](late-agent-loses-arrivals.md) mends a late agent, and did not help here. A larger spill only puts the loss off. It needs a quicker agent, or a rank that waits for it.
A profile showed no one stage to be slow, and a rank that waited would break the promise that programs never wait. With two ranks, all five million were saved in both of two runs.

With a core to spare, one rank's 3.7 million a second were all saved. At 34 million, a fifth were.

At that rate, three runs of six stopped recording with "a group is missing". The agent said how far it had read before it gave the spill's pages back,
and the rank had begun to spill into those again. With the order turned round, none of 14 did.

## Test

`test_what_outruns_the_agent_is_dropped_with_that_reason` in `tests/e2e/test_mpi_edges.py`.
