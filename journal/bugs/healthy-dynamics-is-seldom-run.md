# healthy-dynamics-is-seldom-run

Fixed. Found by a model testing b8ab7e0.

## How it showed

In equal steps whose solver makes the only collective, 87% of the time was `physics (seldom run)`.

## Cause

The work before a solver was known only by a different call before it.

## Fix

It is also known by coming once in each marked step, or without marks by outlasting the solves. At first 14 steps of 400 were still wrong, since slightly
slow iterations were learnt from too. Only generations with a millisecond unexplained are now.

## Test

`test_the_work_of_every_step_is_not_called_seldom_beside_a_lone_solver` in `tests/e2e/test_mpi_uneven_models.py`.
