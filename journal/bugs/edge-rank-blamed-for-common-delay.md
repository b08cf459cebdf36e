# edge-rank-blamed-for-common-delay

Fixed. Found by a model testing 535f446.

## How it showed

Rank 0 of a closed basin was charged for a delay that all ranks had.

## Cause

Its first call of the exchange is on another line, so its op had another key and no peers, and no peers counted as peers
on time.

## Fix

A rank that never ran the op votes with one that begins or ends at the same call, by its excess over what is typical of
that one.

## Test

`GiveOneVerdictHoweverTheRanksAreNumberedAndTheWorkIsCut` in `tests/agent/like_work_test.cpp`.

## Cost

A question carries three more identities.
