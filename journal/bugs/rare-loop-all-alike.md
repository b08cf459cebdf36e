# rare-loop-all-alike

Fixed. Found by a model testing 1593be0.

## How it showed

One rank's work in an occasional loop of collectives read "All ranks did alike".

## Cause

For a phase that the usual step lacks, scope `all` was the default.

## Fix

A rank is charged the sum of its margins in that phase. The rest is of all ranks only if the last ranks' own ops fill
it, the walked paths lie on different ranks, or the rounds are long enough for a walk to have asked. Otherwise it is
`unknown`.

## Test

`AllRanksDidAlikeInARareLoopOnlyIfItsRowsShowThat` in `tests/agent/step_causes_test.cpp`.

## Cost

Short rounds whose work comes before a halo exchange can read `unknown`, whether one rank or all did it: their rows look
the same, and few are walked.

## Left

With four yielding ranks, of which rank 0 and the working rank 1 are pinned to one core, about half of such steps are still put mostly on all ranks. With a core each, none is.
No fix was tried.
