# step-at-takes-the-set-up

`--step-at` cuts steps from a set-up on `world` when the model's loop runs on a part of the ranks.

Open. Found by a model testing 1593be0.

## How it showed

All ranks call `cfl_check` twice on `world`. Then one is split off for output, and the others make 160 steps, each with
a `cfl_check`. lastin finds that loop by itself, but `why step 50 --step-at cfl_check` says that the step is pending,
since the run ended before it. Without the two early calls it answers.

## Cause

`cut_steps` in `src/query/step_source.cpp` takes the communicator with most members that has any such collective,
however few.
No fix has confirmed this.

## Test

`test_step_at_finds_the_loop_on_a_part_of_the_ranks` in `tests/e2e/known/test_reading_commands.py`.
