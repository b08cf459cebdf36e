# A call that was refused on one rank still counted

Fixed. Found by a model testing the fix of [caught-mpi-error-misnumbers-generations](caught-mpi-error-misnumbers-generations.md). 1593be0 has it too.

**How it showed.** If the error handler threw, all later generations were paired off by one. If it was slow, one was. After `MPI_ERR_GROUP` from
`MPI_Comm_create`, later communicators had other ids on that rank.

**Cause.** The call was taken back only once it had returned, and only for six classes of error.

**Fix.** MPI gets a stand-in for each of the program's error handlers, which takes the call back first. Ten more classes count as refusals.

**Test.** `test_a_call_that_is_refused_on_one_rank_shifts_no_generation` in `tests/e2e/test_mpi_harmless.py`.

**Cost.** Two stores in each collective.

**Later.** Handlers that Open MPI's Fortran and C++ bindings make pass no wrapper, so the probe also stands in for `ompi_errhandler_invoke`, which runs them all (the case `fortran`).
