# world-callback-failure-lost

Open. Found by a model testing the fix of [finalize-callback-deadlock](finalize-callback-deadlock.md), which brought it.

**How it showed.** Under MPICH 4, a delete callback on `MPI_COMM_WORLD` that returns an error fails the job alone. Under lastin it exits with 0.

**Cause.** MPICH keeps only the result of a communicator's last callback, which is now lastin's. That one cannot see the others' results.

**Ways that were weighed.** On `MPI_COMM_SELF`, lastin's attribute hides that one's failures, which are likelier. Before the program's
callback, it brings back the hang. A stand-in for each delete function would be called wrongly by the Fortran and C++ bindings.

**Test.** `test_a_callback_of_the_world_that_fails_still_fails_mpichs_finalize` in `tests/e2e/known/test_probe.py`.
