# A program that started its own perf events started lastin's too

Fixed. Found by a model reading the sampler.

**How it showed.** After `prctl(PR_TASK_PERF_EVENTS_ENABLE)` a rank was interrupted every 150 us until one of its ops was overdue.

**Cause.** That call starts every event that the thread has opened, and the watchdog stopped only one that it had started itself.

**Fix.** An overdue thread's event is stopped at any sample.

**Test.** `test_a_program_that_starts_all_its_perf_events_is_not_sampled_without_end` in `tests/e2e/test_mpi_sampling.py`.
