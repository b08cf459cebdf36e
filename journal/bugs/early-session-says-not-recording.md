# A recorded job said that it was not

Fixed. Found by a model testing 4885796.

**How it showed.** A library ended an `MPI_Session` before the program's `MPI_Init`, and lastin said that `MPI_Init` was never called.

**Cause.** It judged at the session's end.

**Fix.** It judges at the exit.

**Test.** `test_a_session_that_ends_before_mpi_init_is_no_reason_to_complain` in `tests/e2e/test_mpi_start_and_end.py`.
