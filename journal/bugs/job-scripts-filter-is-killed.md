# `lastin mpi` kills what filters a job script's output

Fixed. Found by a model testing 1593be0.

**How it showed.** A script with `exec > >(xz > log.xz)` left a whole archive alone, and one that `xz` could not read
under `lastin mpi`. The manual says that `lastin run` ends what nodes leave running, and that a job under `lastin mpi`
has the same output as alone.

**Cause,** as read in the code. `Children::~Children` sends SIGKILL to the whole process group as soon as the direct
child has exited, even with 0.

**Fix.** What the user's launcher leaves running is left alone.

**Test.** `test_a_filter_of_the_jobs_output_may_finish_after_the_script` in `tests/e2e/test_prefix.py`.
