# slow-rank-in-solver-undercharged

Fixed. Found by a model testing b8ab7e0.

## How it showed

A rank that was always slow in a solver's stencil cost 144 ms, and was charged about 10.

## Cause

The walked generations stand in for the others, and had lost that time to their causes.

## Fix

A sample keeps it. The rank is charged 119 ms. The rest was not traced, and may lie in waits too brief to be followed.

## Test

`ASolversSlowRankKeepsItsTimeInTheGenerationsThatAreNotWalked` in `tests/agent/walk_test.cpp`.
