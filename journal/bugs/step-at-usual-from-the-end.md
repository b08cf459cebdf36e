# step-at-usual-from-the-end

`--step-at` holds the first steps against the run's last ones, so their causes can be wrong and their answers change.

Open. Found by a model testing 1593be0.

## How it showed

Steps take 5 ms, and 30 ms from step 121 of 200. Step 10 is delayed by 15 ms. `why step 10` says "14.9 ms more than
usual". With `--step-at` it says the same while the job is young, and "10.1 ms less than usual" after it. In a model
that gets quicker, healthy early steps have causes and lead `top`. With steps of one length the answer is right.

## Cause

`feed` in `src/query/step_source.cpp` asks `knows_usual()` only once in 32,768 generations. So the trial pass does not
stop after 64 steps, and the usual step that the real pass starts with is that of the end of those generations.
No fix has confirmed this.

## Test

`test_step_at_holds_early_steps_against_early_steps` in `tests/e2e/known/test_reading_commands.py`.
