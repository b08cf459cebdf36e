# many-names-stall-the-agent

Fixed. Found by a model testing b8ab7e0.

## How it showed

Of 30,000 communicators with names of their own, few were saved.

## Cause

Each new barrier went through all that still waited for a name.

## Fix

It looks only at its own.

## Test

`test_thousands_of_names_do_not_stall_the_agent` in `tests/e2e/test_mpi_uneven_models.py`.
