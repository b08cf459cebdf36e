# halo-waits-blame-edge-nodes

Fixed. Found by a model testing f195e2d. The fix of [substeps-are-causes](substeps-are-causes.md) had caused it.

## How it showed

A balanced stencil on the program's own thread waits for each halo, works on its rim, and waits for the previous step's barrier. With four neighbours,
300 healthy steps had about 350 causes of over 4 ms. On a line, the end nodes were blamed in 33 to 57 steps.

## Cause

A place counted the waits since the last other call, up to three. So the rim's work shared a place with the empty stretch before a fourth halo, or,
on a node with one neighbour, before the others' second.

## Fix

A wait for a message ends other places than any other wait does, and for what follows, a row of such waits counts as the most that one node sent. The count goes up to 32.

Work that ends in a further wait for a message, with no send between, still goes by the exact count. So does work after waits for ops.
So those places also go by the number of calls before the waits, which in a stencil follows the number of neighbours. A node that sends as much as another, and waits for
less, can still share a place wrongly.

## Rejected

- Counting any row of messages as one wait, which was the first fix. A model testing it found that stages which differ only in their number of fields then
  shared a place, and 196 of 200 healthy steps had a cause.
- Counting waits that are under 20 us apart as one. An interrupt would move the work after them to another place.
- Naming a wait by its tag. Tags often hold the step's number.
- Naming a wait by its caller's address. A wrapper has only one, and two builds would not match in `compare`.

## Test

`Stencils` and `CompareWorkAfterManyWaitsWithNoStretchBetweenThem` in `tests/inband/own_thread_test.cpp`.
