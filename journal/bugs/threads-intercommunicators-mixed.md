# threads-intercommunicators-mixed

Fixed. Found by a model testing 1593be0.

## How it showed

Inter-communicators that two threads made at once were paired by the order of their returns.

## Cause

Their identity held only their groups.

## Fix

If any rank has `MPI_THREAD_MULTIPLE`, it also holds what MPI matches them by: the text tag, the parent, or the leaders
with their tag and communicator. Only leaders know those, so they tell the others on the new communicator, before the
program has it.

## Test

`test_inter_communicators_that_threads_make_at_once` in `tests/e2e/test_mpi_matching.py`.

## Cost

In such jobs, one allreduce in `MPI_Intercomm_create`, and other hashes in these communicators' names.

## Tried

The test first had both threads use one communicator between the leaders. Open MPI 4.1 hangs on that by itself.
