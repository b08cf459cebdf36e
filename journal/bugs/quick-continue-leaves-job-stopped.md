# quick-continue-leaves-job-stopped

Fixed. Found by a model testing 535f446.

**How it showed.** After SIGTSTP, and SIGCONT within 0.2 s, the launcher and the job stayed stopped.

**Cause.** The launcher waited for its witnesses, and then stopped itself without asking whether it had been continued.

**Fix.** Its handler notes which of the two came last, and it stops only if that was SIGTSTP.

**Test.** `test_a_job_that_is_continued_just_after_its_stop_goes_on` in `tests/e2e/test_mpi_as_alone.py`.

**Cost.** None. A SIGCONT in the microsecond between that look and the stop is still lost. Only a blocked SIGTSTP would close that gap, and the kernel ignores it in the orphaned process group of a batch job.
