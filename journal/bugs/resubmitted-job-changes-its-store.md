# resubmitted-job-changes-its-store

Fixed. Found by a model reading 535f446.

**How it showed.** A job that another had submitted ignored `LASTIN_STORE` and `LASTIN_COLLECTORS`, and recorded into `./lastin-data`.

**Cause.** It had the first job's variables, so it seemed to run inside that one. The launcher had also replaced the user's values by its own.

**Fix.** A command is inside a job only if the launcher is its ancestor. A launcher keeps what it replaces in `BEFORE_LASTIN_...`, which counts for as long as nobody sets the variable again.

**Test.** `test_a_job_that_another_has_submitted_takes_the_users_variables` in `tests/e2e/test_mpi_as_alone.py`.
