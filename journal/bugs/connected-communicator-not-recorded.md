# A communicator that was made through a port was not recorded

Fixed. Found by a model testing this round's fixes. 1593be0 has it too.

**How it showed.** Two parts of one job met by `MPI_Comm_accept` and `MPI_Comm_connect`. Their collectives were no generations, and nothing was said.

**Cause.** Both calls were taken to reach only other jobs.

**Fix.** They make a communicator as `MPI_Intercomm_create` does, if all its members are in this job. `MPI_Comm_join` still makes none.

**Test.** `test_inter_communicators_are_told_apart_however_they_are_made` in `tests/e2e/test_mpi_matching.py`.
