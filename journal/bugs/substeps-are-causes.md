# substeps-are-causes

Fixed. Found by a model testing b8ab7e0.

## How it showed

With two halo exchanges a step on the own thread, 91 of 100 healthy steps had the second one's work as their cause. So did 33 where work
now and then outlasted the op that it overlapped.

## Cause

A wait did not change the next place, and one that did not block ended no stretch. So work shared a place with stretches of no length.

## Fix

Every `wait()` ends a stretch, and a place counts the waits since the last other call, up to three. Naming a wait by its event was rejected:
a trigger that has passed is a null event, so the last node would have had places of its own.

## Test

`CompareWorkAfterAWaitOnlyWithWorkAfterAWait` in `tests/inband/own_thread_test.cpp`.

## Cost

A `wait()` for a past event takes the node's lock. Sources of `(main)` read `after step and a wait, before send`.
