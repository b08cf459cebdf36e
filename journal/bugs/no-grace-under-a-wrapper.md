# A program under a wrapper script had no grace

Fixed. Found by a model testing 1593be0.

**How it showed.** SIGKILL came 20 ms after SIGTERM.

**Cause.** The shell died at once, and the launcher waited only for its direct children.

**Fix.** It waits for all descendants in its session, which it finds by their process group or by `LASTIN_LAUNCHER` in
their environment.

**Test.** `test_grace_covers_a_program_under_a_script` in `tests/e2e/test_signals.py`.

**Not taken.** As a subreaper the launcher would also adopt agents and collectors, and would forget all when it is
killed.
