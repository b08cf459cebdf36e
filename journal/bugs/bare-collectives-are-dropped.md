# bare-collectives-are-dropped

Open. Found by a model testing 1593be0.

## How it showed

One rank makes 15 million barriers a second, and two thirds read `dropped`, with their reason.

## Cause

The agent reads fewer than that in a second.

## Tried

[Spilling](late-agent-loses-arrivals.md) mends a late agent, and did not help here. A larger spill only puts the loss off. It needs a quicker agent, or a rank that waits for it.
A profile showed no one stage to be slow, and a rank that waited would break the promise that programs never wait. With two ranks, all five million were saved in both of two runs.

## Test

`test_ten_million_collectives_a_second_are_saved` in `tests/e2e/known/test_mpi_answers.py`.
