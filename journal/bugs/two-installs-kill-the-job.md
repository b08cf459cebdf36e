# Two installs' preloads killed the job

Fixed for `lastin mpi`'s environment and command line. Found by a model testing f195e2d. 1593be0 has it too.

**How it showed.** A module still preloaded the old install's library, and the new `lastin mpi` added its own. Every rank died of SIGSEGV at its start.

**Cause.** As read in the code, each copy takes the other's calls for the MPI library's.

**Fix.** `lastin mpi` puts its own library in the other's place. It cannot see a copy that a script inside the job adds, or whose path a shell has yet to expand.

**Test.** `test_another_install_that_is_still_preloaded_gives_way` in `tests/e2e/test_prefix.py`, and for the script an expected failure in `tests/e2e/known/test_probe.py`.
