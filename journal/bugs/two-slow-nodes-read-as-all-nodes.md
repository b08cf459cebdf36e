# two-slow-nodes-read-as-all-nodes

Fixed. Found by a model testing 535f446.

## How it showed

Two of eight nodes were slow in 20 tiles, and four fifths of that read as common.

## Cause

Peers that were through with their tiles answered with no run, and had no vote.

## Fix

Such a peer answers with its median run of the generation. One that is only a few runs behind has yet to do the work,
and has no vote.

## Test

`GiveOneVerdictHoweverTheNodesAreNumberedAndTheWorkIsCut` in `tests/sim/like_work_test.cpp`.

## Cost

None.

## What failed

A peer's nearest run was at first taken even if it was the next generation's first, which made the last tiles a node's
own.
