# Variables from Open MPI's parameter files were lost

Fixed. Found by a model testing 1593be0.

**How it showed.** `-x` lines of `--tune` and `mca-params.conf` had no effect, and `mca_base_env_list` in a file stopped
the job.

**Cause.** lastin set Open MPI 4's list in the environment, which outranks every file.

**Fix.** It sets no list. The preloaded library is in `mpirun` too, and adds lastin's variables to whichever list that
has read.

**Test.** `test_open_mpis_own_lists_of_variables_are_kept` in `tests/e2e/test_prefix.py`.

**Cost.** The library exports two of Open MPI 4's function names. **Not taken.** `ompi_info` takes 0.3 s and does not
show the `-x` lines. Reading the files ourselves misses a `--tune` inside a script.
