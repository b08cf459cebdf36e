# always-slow-named-after-a-one-off

Fixed. Found by a model testing b8ab7e0.

## How it showed

A rank was always slow in `physics`, and `top --by node` said `on average: forcing`, in which it had slept once.

## Cause

The sum of its generations' causes took the name of the worst.

## Fix

Unless that is half of the sum, it takes the op that the path's totals give most of it.

## Test

`test_a_rank_that_is_always_slow_is_not_named_after_its_one_off` in `tests/e2e/test_mpi_uneven_models.py`.
