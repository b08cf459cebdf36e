# open-mpi-5-drops-the-users-preload

Fixed. Found by a model testing 535f446.

**How it showed.** A preload from `--tune` or `mca_base_env_list` was lost.

**Cause.** lastin's `LD_PRELOAD` came by another list, and replaced it.

**Fix.** As for [the forwarded variables](open-mpi-5-forwarded-variables-lost.md). The two values are joined there.

**Test.** `test_open_mpi_keeps_a_preload_from_its_own_lists` in `tests/e2e/test_mpi_neighbours.py`, in the suite `mpi`.
