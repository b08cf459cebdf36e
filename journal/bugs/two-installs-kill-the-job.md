# Two installs' preloads killed the job

Fixed. Found by a model testing f195e2d. 1593be0 has it too.

**How it showed.** A module still preloaded the old install's library, and the new `lastin mpi` added its own. Every rank died of SIGSEGV at its start.

**Cause.** As read in the code, each copy takes the other's calls for the MPI library's.

**Fix.** `lastin mpi` puts its own library in the other's place. It cannot see a copy that a script inside the job adds, so a copy also leaves a library alone whose calls
already lead out of it. A copy of an earlier release has no such check, and the new one then passes calls through and loads no probe.

**Test.** The two `test_another_install_` tests in `tests/e2e/test_prefix.py`.
