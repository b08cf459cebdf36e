# new-thread-has-no-cause

Fixed. Found by a model testing 1593be0.

## How it showed

A delay before a new thread's first MPI call had no cause.

## Cause

The thread's timeline began at that call.

## Fix

It begins at the main thread's last call, within the bounds that the thread's birth sets. A model then saw the find fail now and then: the thread had
taken the timeline of another that ended during the delay. It now takes one that has been idle since its birth.

## Test

`test_a_delay_before_a_new_threads_first_call_is_the_cause` in `tests/e2e/test_mpi_matching.py`.

## Cost

Two reads of `/proc` in a thread's first call.

## Tried

Not built: beginning at the birth alone. The kernel gives that to 10 ms, so a steady op would seem to vary.
