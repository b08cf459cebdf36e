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

## Beside a second delay

On a loaded machine, 26 of 250 delayed steps were still put on the master's wait. Nearly all had a second delay after the thread's call, mostly a wait for a core,
and the call was followed only if it ended the stretch. Now the stretch is cut there: the rest is judged by itself, and the walk goes on in the call.
Of 400 steps, none then had the call's time on the master. The case `tiles_and_more` of the same test holds that.

In the others, the late thread's op was held against its own usual length, which takes in its idling. It is now also late by what it outlasts the master's usual end.
A thread that neither calls MPI nor marks a region writes nothing, so without a sample its delay stays on the op that holds the parallel region.

## A sample of the second delay

`tiles_and_more` still failed now and then. In the kept store the master's only sample was in its own sleep, after the thread's call had ended, and that
outvoted the wait: 2.8 ms went to "all ranks". Samples of serial code after the call now have no say. One inside the parallel region still has, since
the master had then not joined yet. The case `tiles_and_sampled` makes the second delay long enough to be sampled.
