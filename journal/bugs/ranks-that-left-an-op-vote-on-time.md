# ranks-that-left-an-op-vote-on-time

Fixed. Found by a model reading 535f446.

## How it showed

Eight ranks ran an op at first, and later only three. When those lost time alike, one was charged.

## Cause

Every rank that had ever run the op had a vote.

## Fix

A rank votes only if it ran the op in that generation, or about then.

## Test

`ThatARankNoLongerDoesGivesItNoVote` in `tests/agent/like_work_test.cpp`.

## Cost

Up to 4,096 entries are read on a peer that had no run at the time.
