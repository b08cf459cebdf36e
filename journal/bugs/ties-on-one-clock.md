# ties-on-one-clock

Fixed. Found by a model testing 1593be0.

## How it showed

At a gap of 0 the later node was missing from `last` in 12% of generations, and only 55% of ties were a set.

## Cause

The clock is read after an op has returned, yet the ready time counted as exact.

## Fix

A ready time's interval reaches 3 us back. For an arrival from the program's own thread it reaches back to the call,
too. The later node was then missing in 0 of 5,000 generations.

## Test

`test_ends_on_one_clock_are_a_tie_within_the_time_to_return_and_told_apart_beyond` in `tests/e2e/test_full_size.py`. It
replaces the test of half a microsecond, whose witness read the clock only before the end, and which failed 17 of 230
pairs once. The new witness reads on both sides, and judges only what that proves.

## Cost

Ends under 3.1 us apart are a tie, where it was 0.1. The first of `ready_last` is as good as before.

## Tried

2 us was tried first. Of 5,956 pairs on a loaded machine, 3 were off by 2 to 2.3 us. 4 more were off by 5 to 23 us,
presumably by an interrupt just as the op returned. No fixed allowance covers those, and the op did return that much
later.
