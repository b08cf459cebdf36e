# killed-job-loses-totals

Fixed under MPI. Found by a model that pushed 0.4.0 to its limits.

**How it showed.** SIGKILL cost 493 of 2,028 s of every rank's work and waiting, and the loss of rank 0's host 28 of 92 s.

**Cause.** A window of totals grows to half the run, and was sent only when whole.

**Fix.** [Interim totals](../interim-totals.md). lastin's runtime and the C API still lose their open window.

**Test.** `tests/query/killed_totals_test.cpp` kills simulated jobs every 1.7 s of their length and late in a night, and holds what is known against the true times.
`tests/store/interim_test.cpp` has the collectors' part, and `tests/e2e/test_mpi_killed_totals.py` kills real jobs.
