# A job that failed after `MPI_Finalize` read `ended`

Fixed. Found by a model testing 1593be0.

**How it showed.** LAMMPS exited with 1 on bad input, and the run looked healthy.

**Cause.** Readers passed over the launcher's note if the logs were closed cleanly.

**Fix.** A note that tells of a failure counts. Of a script's runs, only the last gets it.

**Test.** `test_a_job_that_fails_after_its_last_collective_reads_failed` in `tests/e2e/test_prefix.py`.
