# step-at-usual-from-the-end

Fixed. Found by a model testing 1593be0.

## How it showed

With `--step-at`, early steps were held against the run's last ones, so their answers changed as the run went on.

## Cause

The trial pass was asked only once in 32,768 generations whether it knew the usual step, and learnt on until then.

## Fix

The builder stops learning in a trial pass once it has 64 steps.

## Test

`test_step_at_holds_early_steps_against_early_steps` in `tests/e2e/test_mpi_step_at.py`.
