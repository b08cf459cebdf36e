# viewer-compares-set-up-loop

The viewer can compare one run's time steps with another's set-up loop.

Open. Found by a model testing 1593be0.

## How it showed

Two runs of one model, of which one has a set-up loop of 8 s, so that its time loop is `step2`. `lastin compare` gives
-0.6%. The viewer's "Compare runs" and the `compare` route say that a step took 73% less than before, with no word of
the other loop. Opened from the run with the set-up, the page says that no other run has this barrier.

## Cause

`compare` in `src/serve/api.cpp` opens the earlier run's barrier of the same name, and `CompareView.tsx` offers only
runs that have that name. The command pairs the two main loops, in `compare_all`.
No fix has confirmed this.

## Test

`test_the_api_compares_the_loops_that_the_command_does` in `tests/e2e/known/test_reading_commands.py`.
