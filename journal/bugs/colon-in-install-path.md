# An install path with a colon broke the preload

Fixed. Found by a model testing 1593be0.

**How it showed.** Every process of the job printed the loader's errors.

**Cause.** `LD_PRELOAD` and `LD_LIBRARY_PATH` both split at colons.

**Fix.** `lastin mpi` says so in one line, and runs the job unprofiled.

**Test.** `test_an_install_path_that_cannot_be_preloaded_is_named_and_the_job_runs` in `tests/e2e/test_prefix.py`.
