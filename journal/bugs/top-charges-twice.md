# top-charges-twice

Fixed. Found by a model testing 1593be0.

## How it showed

Three delays of 400 ms within one generation of an output barrier were charged 2 s.

## Cause

The seldom barrier's cause sums them under the worst one's id, and only that one was matched.

## Fix

What a cause of several runs has beyond its match is taken off the same culprit's neighbouring causes in the frequent barrier. Matching by
time was rejected: summaries hold no times of delays, so every record of the longest barrier would be read.

## Test

`test_delays_that_a_seldom_barrier_sums_are_charged_once` in `tests/e2e/test_one_account.py`.
