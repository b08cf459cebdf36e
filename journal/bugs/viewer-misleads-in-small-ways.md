# viewer-misleads-in-small-ways

Several of the viewer's words and controls misled.

Fixed. Found by a model testing 1593be0.

## How it showed

- Steps past a failed run's end read "not saved yet".
- "Go to" took "14 30" for step 1430, and "," for step 0.
- A drag over half of a long step left that step out.
- A page that was open before an MPI run had steps stayed on `world`.
- The caption of the slow steps' count left out the limit for jitter.
- For an MPI step, "Took" could hold only the delay, and differed from the waterfall with no word why.
- A wait of unknown cause was listed twice: as a cause, and as unexplained.
- `why` said "none is to blame", and then named a rank for another part of the delay.

## Cause

Each had its own: a fixed caption, a loose pattern, rounding, a barrier that was pinned at once, and a step's causes shown as a generation's.

## Fix

Each says or does what is true. A step's table is headed as being of the whole step, and its waterfall as being of one generation.

## Test

`tests/e2e/test_viewer_figures.py` has the first three, and `tests/e2e/test_viewer_loops.py` the fourth. `tests/e2e/test_viewer_notices.py` has the next three, and `tests/query/cause_words_test.cpp` the last.
