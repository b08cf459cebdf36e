# doctor-misses-limits

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Under `ulimit -v 300000`, `lastin doctor` said that nothing needs to change, and the job then ran unrecorded. By the code it misses `ulimit -u`, `pids.max` and a colon in lastin's path too.

**Cause.** `examine_memory` in `src/cli/doctor/findings.cpp` checks only `ulimit -f` and one mapping, and not what the probe and the launcher check.

**Fix.** `doctor` holds the hard `ulimit -v` against the probe's own bound. What a rank has mapped by then, and how many processes a job needs, it cannot know. A colon in lastin's path is told by `lastin mpi` itself.

**Test.** `test_the_doctor_names_an_address_limit_under_which_no_job_is_recorded` in `tests/e2e/test_sites.py`.
