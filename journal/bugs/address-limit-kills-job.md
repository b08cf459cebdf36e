# A job that fitted `ulimit -v` alone ran out of memory

Fixed. Found by a model testing 4885796.

**How it showed.** A mapping that succeeds alone failed.

**Cause.** A rank's timeline takes 85 MB of address space, and the watchdog's stack 8 MB.

**Fix.** The soft limit is raised by as much. If the hard one forbids that, and lastin would take over a quarter of what is left, the job runs unrecorded and says why.

**Test.** `test_a_program_can_still_map_all_that_its_limit_allows` in `tests/e2e/test_mpi_start_and_end.py`.

**Left.** A program that later comes within 95 MB of a larger hard limit still fails. Mapping each thread's lane only when it is used would narrow that.
