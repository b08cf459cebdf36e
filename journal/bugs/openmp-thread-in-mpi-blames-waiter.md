# openmp-thread-in-mpi-blames-waiter

Fixed. Found by a model testing b8ab7e0.

## How it showed

If OpenMP threads made their own exchanges, one late thread read as `All ranks did alike`.

## Cause

Each master's wait for its team counted as work, also where the team was waiting in MPI.

## Fix

If its stacks show such a wait, the walk goes on in that thread's call, and a peer's wait is not counted as work. An op of another thread that was
waited for is not held against peers, whose threads idle as long.

## Test

`test_a_thread_that_waits_in_mpi_leads_to_the_late_ranks_thread` in `tests/e2e/test_mpi_uneven_models.py`.

## Short waits

That needed a sample of the master, so a delay of about 10 ms. Without a sample, it is now enough that the other thread's call has OpenMP's runtime on its stack:
`test_a_short_wait_for_a_thread_in_mpi_leads_to_the_late_rank` in `tests/e2e/test_mpi_threads.py`.
