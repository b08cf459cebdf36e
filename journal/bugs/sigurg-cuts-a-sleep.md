# A SIGURG from outside gave a rank `EINTR`

Fixed. Found by a model testing 535f446.

**How it showed.** With no perf events, a `poll` failed long after an overdue op.

**Cause.** The handler stayed for good, so the kernel no longer discarded the signal.

**Fix.** The watchdog puts the default back when no timer is left: at once if the thread is found asleep, or else 12 ms after its last look.

**Cost.** One more wake-up of the watchdog after a look that used the signal. While a sample is due, a signal from outside can still end a sleep.

**Test.** `test_descriptors_signals_and_stacks_are_as_the_program_left_them[outside_signal]` in `tests/e2e/test_mpi_sampling.py`.
