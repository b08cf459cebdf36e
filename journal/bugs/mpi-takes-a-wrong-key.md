# `lastin mpi` did not refuse a wrong key

Fixed. Found by a model testing 535f446.

**How it showed.** The job ran to its end and saved nothing. A list with spaces after its commas did the same.

**Cause.** Nothing contacted standing collectors before the job, and a space passed as part of a host's name.

**Fix.** The launcher asks them first, and such a list is refused.

**Test.** `test_mpi_refuses_a_wrong_key_or_list_before_the_job_starts`.

**Cost.** Up to 0.25 s at the start if two collectors do not answer.
