# thread-without-lane-has-no-cause

Fixed, as far as saying `unknown`. Found by a model testing 4885796.

**How it showed.** With 128 threads in a rank, many delays had no cause, which reads as nothing unusual.

**Cause.** Only 32 threads have a lane. Of any other, the walk knew the last op's length, and listed it unjudged.

**Fix.** That op is charged as `unknown`. Naming it would need its lost time and its waits, so a lane, and 128 of those are 140 MB of address space in every rank.

**Test.** `test_a_delay_of_the_128th_thread_has_a_cause` in `tests/e2e/test_mpi_threads.py`.
