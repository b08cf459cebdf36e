# open-mpi-5-forwarded-variables-lost

Fixed. Found by a model testing 535f446.

**How it showed.** Ranks on other hosts lost the variables that a parameter file forwarded.

**Cause.** lastin set that list in the environment, which outranks files.

**Fix.** It sets no list. The preloaded library adds lastin's variables to each program as `mpirun` hands it to `PMIx_Spawn`.

**Test.** `test_open_mpi_forwards_the_variables_that_it_does_alone` in `tests/e2e/test_mpi_neighbours.py`, in the suite `mpi`.
