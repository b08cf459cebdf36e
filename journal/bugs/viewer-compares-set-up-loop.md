# viewer-compares-set-up-loop

The viewer can compare one run's time steps with another's set-up loop.

Fixed. Found by a model testing 1593be0.

## How it showed

Two runs of one model, of which one has a set-up loop of 8 s, so that its time loop is `step2`. `lastin compare` gives
-0.6%. The viewer's "Compare runs" and the `compare` route say that a step took 73% less than before, with no word of
the other loop. Opened from the run with the set-up, the page says that no other run has this barrier.

## Cause

`compare` in `src/serve/api.cpp` opens the earlier run's barrier of the same name, and `CompareView.tsx` offers only
runs that have that name. The command pairs the two main loops, in `compare_all`.

## Fix

The route and the page pair a run's main loop with the other run's, and carry its name into each link.

## Test

`test_the_viewer_follows_and_compares_main_loops` in `tests/e2e/test_viewer_loops.py`.
