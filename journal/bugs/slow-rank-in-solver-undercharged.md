# slow-rank-in-solver-undercharged

Fixed. Found by a model testing b8ab7e0.

## How it showed

A rank that was always slow in a solver's stencil cost 144 ms, and was charged about 10.

## Cause

The walked generations stand in for the others, and had lost that time to their causes.

## Fix

A sample keeps it. The rank is charged 119 ms. The simulator shows no such rest on one host, for ranks that are 3 to 200 us slow.
Between hosts it showed worse: a wait under 25 us was not followed, so a rank that cost a fifth of each iteration was on no path. A sample now follows one that is an eighth of its generation.
What those messages cost has not been measured. A smaller share still shows only in the rank's own totals.

## Test

`ASolversSlowRankKeepsItsTimeInTheGenerationsThatAreNotWalked` in `tests/agent/walk_test.cpp`.
