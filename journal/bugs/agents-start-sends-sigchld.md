# A program gets a SIGCHLD from the agent's start

Open. Found by a model testing 1593be0.

**How it showed.** A handler that is set before `MPI_Init` runs once, on one rank of each host.

**Cause.** The agent's first process is the rank's child for a moment, and `exec` gives any child SIGCHLD as its exit
signal.

**Fix.** None yet. Blocking the signal does not help, since the MPI library's threads would take it. A go-between made
by `clone` with no exit signal should, and was not tried.

**Test.** `test_a_program_hears_of_no_child_that_it_did_not_start` in `tests/e2e/known/test_starting.py`.
