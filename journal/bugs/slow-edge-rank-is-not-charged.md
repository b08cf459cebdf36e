# slow-edge-rank-is-not-charged

Fixed. Found by a model testing 535f446.

## How it showed

Rank 0 took 20 ms where the others took 10, and `top` charged it 11 ms of 2 s.

## Cause

It leaves a call out, so its op has a name and a table of its own, with no peers.

## Fix

`top` reads an op's two lines from its name, and holds it against the sum of the ops by which other ranks get from the
one to the other. That serves released stores too.

## Test

`test_a_node_that_skips_calls_is_held_against_all_that_its_peers_do_meanwhile` in `tests/e2e/test_accounts.py`.

## Cost

A search among each window's names for each judged op, and a second table for an op that has such peers.

## What failed

Taking only the ops that share an end was considered. It would charge a healthy edge rank for the work between two calls
that it skips.
