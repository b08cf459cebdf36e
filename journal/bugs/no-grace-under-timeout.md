# `timeout` often took the nodes' grace away

Fixed. Found by a model testing 1593be0.

**How it showed.** In 9 of 36 runs the nodes were killed at once.

**Cause.** `timeout` signals its child and then its group, and any second signal was an order to kill.

**Fix.** The same signal within a second is the same request, unless it is typed.

**Test.** `test_a_signal_that_comes_twice_at_once_is_one_request` in `tests/e2e/test_signals.py`.
