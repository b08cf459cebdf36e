# top-undercharges-equally-slow-nodes

Open. Found by a model testing 1593be0.

## How it showed

In 300 random workloads of `bench/culprits.py`, 3 of 1,048 culprits were charged less than mending them gained. In the worst, both nodes of a component
are slow from the start, and one is charged 11.7 ms for a gain of 25.3.

## Cause

A node is held against its peers and its own past, and here neither is healthy.

## Tried

[accounting.md](../accounting.md) has the rules that were tried. No record shows what such an op should take.

## Test

`test_top_charges_no_less_than_mending_gains` in `tests/e2e/known/test_mpi_answers.py`.
