# dead-ompi-server-hangs-job

Fixed. Found by a model testing 535f446.

**How it showed.** A job that was told of an `ompi-server` that had died never left `MPI_Init`.

**Cause.** The roll call's names went to that server, with no time limit.

**Fix.** A job with a store calls its roll there. Otherwise the names have the range of the job, so its `mpirun` keeps them.

**Test.** `test_a_dead_ompi_server_holds_no_job` in `tests/e2e/test_mpi_as_alone.py`.
