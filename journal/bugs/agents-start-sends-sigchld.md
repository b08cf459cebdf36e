# A program got a SIGCHLD from the agent's start

Fixed. Found by a model testing 1593be0.

**How it showed.** A handler that is set before `MPI_Init` ran once, on one rank of each host. A rank that starts a job's collector had the same.

**Cause.** The helper's first process was the rank's child for a moment, and `exec` gives any child SIGCHLD as its exit
signal. Blocking the signal does not help, since the MPI library's threads would take it.

**Fix.** A go-between that `clone` makes with no exit signal starts both (`src/base/spawn.h`).

**Test.** `test_a_program_hears_of_no_child_that_it_did_not_start` in `tests/e2e/test_mpi_start_and_end.py`.
