# top-ignores-ninth-barrier

Fixed. Found by a model testing 1593be0.

## How it showed

In an ensemble of twelve, a node of the eleventh member that cost 2.4 s was charged 30 ms.

## Cause

Standing excess was judged for the eight widest barriers only.

## Fix

A further barrier is judged if its path has an op and node that no wider one's has. Cost: `top` reads each barrier's path.

## Test

`test_a_slow_node_is_charged_in_any_member_of_an_ensemble` in `tests/e2e/test_one_account.py`.
