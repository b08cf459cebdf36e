# The survivors of a fault-tolerant job printed errors in `MPI_Finalize`

Fixed. Found by a model testing 4885796.

**How it showed.** Under Open MPI 5 with ULFM, each printed `NBC_Progress: an error 75`.

**Cause.** lastin's last collective met the dead rank.

**Fix.** A rank that knows of a death makes no last meeting. One that dies during that collective can still cause the line.

**Test.** `test_a_ranks_death_brings_no_errors_from_lastins_calls` in `tests/e2e/test_mpi_neighbours.py`, under `make test-mpi`.
