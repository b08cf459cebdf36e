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

## On a shared core

With four yielding ranks, of which rank 0 and the working rank 1 share a core, 8 of 12 such steps were still put mostly on all ranks. In about three rounds of five, rank 0 leaves the
collective only after rank 1's next work, so that all arrive within 10 us. In the others, rank 1's margin is nearly the whole round.

Where one round in eight is of that second kind, only the last ranks' own ops now show that all did alike. None of the 12 is then put on all. Rank 1 has about 40% of the loop, and the rest is `unknown`,
since those rows do not say who worked. The test is `OneRanksWorkInARareLoopOnASharedCoreIsNotThatOfAll`.
