# stray-mark-hides-later-steps

Fixed. Found by a model testing 1593be0.

## How it showed

After one `lastin_step(99999999)`, even on one rank, the rest of the run was one step.

## Cause

Numbers must rise.

## Fix

A leap of over 100 strides is on trial. It stands when a higher number follows, and is a stray when eight rise below it.
No step is cut past it meanwhile.

## Test

`tests/agent/step_marks_test.cpp`.

## Cost

The step before a true leap is saved one step later.

## What lost

Judging on each rank alone: one that makes only the stray call never learns that it was one.
