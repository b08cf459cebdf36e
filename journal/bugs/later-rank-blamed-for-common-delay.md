# later-rank-blamed-for-common-delay

Fixed. Found by a model testing 535f446.

## How it showed

All ranks lost 10 ms in one op, and one that came to it 15 ms after the others was charged.

## Cause

Only a peer's run at the same time, or just before its present wait, was looked at.

## Fix

A peer also votes with its run of the same number in the generation. For runs of under a millisecond, its latest stands
for that.

## Test

`GiveOneVerdictHoweverTheRanksAreNumberedAndTheWorkIsCut` in `tests/agent/like_work_test.cpp`.

## Cost

For each delay of a millisecond, up to 4,096 entries are read on the late rank, and on each peer that had a long run of
the op.

## What failed

Taking a peer's longest run of the generation was considered. It would excuse a rank wherever the others had delays of
their own at other times.

At first such a vote counted like any other. On a busy machine, three ranks of a chain then each overslept by 4 ms in
turn, which read as 12 ms on all ranks: five wrong answers in 520 trials of `test_mpi_causes.py`. Runs at other times now
count only if seven eighths of the peers were late.
