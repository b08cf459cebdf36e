# equal-nodes-always-slow

Fixed. Found by a model testing 1593be0.

## How it showed

With equal work on the program's own thread, `top` called nodes always slow by milliseconds a run.

## Cause

All places of `(main)` shared one row of totals, whose mean turned on the count of tiny stretches. That was chance, and
differs at a domain's edge.

## Fix

Each place has its own label, whose source names the two calls. Short stretches count too. A cause still sums all places.

## Test

`EachPlaceOfTheOwnThreadHasItsOwnLabel` in `tests/sim/program_test.cpp`.

## Cost

`profile` has a row of `(main)` for each place.

## Tried

A `wait()` that does not block also ended a stretch. Work between two waits then shared a place with empty stretches, and
was a cause in healthy steps. A tester found that, and it was taken out.
