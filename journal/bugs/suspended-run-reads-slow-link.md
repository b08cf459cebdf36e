# suspended-run-reads-slow-link

Fixed. Found by a model testing f195e2d.

## How it showed

A run on one machine was stopped whole and continued. 13 of 60 stops read as "a slow message between hosts".

## Cause

A stop of the whole run got the scope `all` whatever its kind. The stored form has one bit for the scope, which for a message means `link`.

## Fix

A message that the whole run stood still for becomes a `relay` of its sender, in the cause and in the chain.

## Test

`AreNoSlowMessageIfTheWholeRunStoodStill` in `tests/sim/late_send_test.cpp`. A plain pause of all nodes does not show it: one must be stopped inside its send.
