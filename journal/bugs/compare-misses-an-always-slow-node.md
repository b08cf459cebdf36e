# compare-misses-an-always-slow-node

Fixed. Found by a model testing 1593be0.

## How it showed

A node became 1.4 ms slower in every step, within the jitter. `top` charged it, and `compare` said +885 ns.

## Cause

`compare` summed only causes, and not the standing excess.

## Fix

Its nodes' rows are `top`'s.

## Test

`test_compare_charges_a_node_that_became_slow_within_the_jitter` in `tests/e2e/test_one_account.py`.
