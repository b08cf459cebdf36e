# intel-ensemble-hangs-in-init

Fixed. Found by a model testing 535f446.

**How it showed.** Two Intel MPI jobs of one script shared a roll call, and one hung.

**Cause.** Intel's proxy does not show where its `mpiexec` listens, so neither job had a name. Nor had MPICH's under `-pmi-port`.

**Fix.** The name is `I_MPI_HYDRA_UUID`, or is read from the proxy among the rank's ancestors. A rank whose verdict is cleared away now hears it from the others.

**Test.** `test_two_jobs_of_one_script_have_a_roll_each` in `tests/e2e/test_mpi_as_alone.py`.
