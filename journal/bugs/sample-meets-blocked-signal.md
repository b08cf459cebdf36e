# sample-meets-blocked-signal

Open. Found by a model testing [a fix that was taken out](early-delay-has-later-stack.md), which made it common.

**How it shows.** An overdue op blocks `SIGURG` for a part of its work. The signal is then pending there, and `sigtimedwait` returns it, or it ends a `ppoll` that lets it in.

**Cause.** The watchdog reads the thread's mask and then sets the timer, which fires at the next tick, up to 4 ms later.

**Why it is left.** Only the thread could withdraw the timer in time, so lastin would have to stand in for each call that changes a mask, in every library.

**Test.** `test_a_late_op_that_blocks_signals_for_a_while_finds_none_pending` in `tests/e2e/known/test_probe.py`.
