# finalize-callback-deadlock

Fixed. Found by a model testing 1593be0.

## How it showed

A job hung for good if a rank waited for a message that another sent from a delete callback of `MPI_COMM_SELF`.

## Cause

The probe made two allreduces on the program's world before the library's `MPI_Finalize`, and so before the callbacks.

## Fix

The session ends in an attribute's callback that runs after the program's, and meets on a duplicate of its own. Open MPI
leaves out the callbacks after one that fails, so there the meetings wait for 5 s once all ranks have called
`MPI_Finalize`, and then the session ends after the library's own barrier.

## Test

`test_a_program_may_communicate_from_the_callbacks_of_finalize` and the tests after it in
`tests/e2e/test_mpi_harmless.py`. Open MPI 5, MPICH 5 and Intel MPI 2021.17 were tried by hand. With a rank lost under
ULFM, Open MPI 5 hung in 4 of 5 jobs alone, and in 1 of 5 with lastin.

## Cost

One more communicator. Under Open MPI, a callback that fails on some ranks costs 5 s.

## Tried

The attribute first went on the world for all of MPICH's family, since MPICH 4 takes the result of the self's last
callback for its own. Intel MPI leaves out the world's callbacks after a failure, and hung. It now gets the self.

A model that tested the fix found that a callback of 7 s on one rank left an Open MPI run `incomplete`. The others had given up, but still
did their part of the first meeting, so the slow rank went on alone and killed the agent. A second meeting now confirms the first, at a cost
of 2 s in that case: `test_a_callback_that_is_slow_on_one_rank_loses_nothing`.
