# given-up-start-fails-a-sanitized-rank

Fixed. Found by the gate, in `tsan.e2e_mpi_stages`.

**How it showed.** If the start of a helper hung and was given up, a rank that was built with ThreadSanitizer ended with status 66 and "main thread finished with ignores enabled".
The gate's case showed it in 4 of 10 runs beside load. In the others the stop came after `execve`, or `mpirun` killed the rank before the sanitizer's last check.

**Cause.** A side process shares its caller's thread-local variables. It was killed inside the sanitizer's wrapper of `posix_spawnp`, which had marked the thread as being there.
The roll call's `usleep` could do the same.

**Fix.** A side process waits only in calls that no tool wraps: `clone` with `execvpe`, and a raw `nanosleep`.
Looking up the C library's own `posix_spawnp` was not chosen, since static programs link this code too.

**Test.** `test_a_sanitized_rank_keeps_its_status_when_a_helpers_start_is_given_up` in `tests/e2e/test_mpi_stages.py`. Its first form stopped the process, and so passed whenever `execve` won the race.
It now leaves the call unanswered, and failed three times of three without the fix.
