# A pause at the very end failed a finished run

Fixed. Found by a model testing 1593be0.

**How it showed.** Nodes below a paused one threw `RunFailed`, naming a node that had exited with 0.

**Cause.** They never heard the root's word to stop, and took the launcher's notice of a clean exit for a failure.

**Fix.** A notice says whether the exit was clean. For a node that has answered the last census, that is as good as the
word to stop.

**Test.** `test_a_pause_after_the_last_step_costs_only_time` in `tests/e2e/test_signals.py`.

**Cost.** One more byte in a notice. Without notices, see [cut-at-the-end-fails-run](cut-at-the-end-fails-run.md).
