# lost-core-is-found-an-op-late

Open. Found by a model, in generated jobs with a delay in every step.

**How it showed.** A rank lost its core for 1.5 ms in one op. That was charged as the op's own work, and again as a pause in the next op, 2.5 ms in all.
If the next long stretch is a wait, and a long outage has overwritten its peer's entries, the waiter can be named in place of that peer. That was so for about one delay in 100,000.

**Cause,** by reading. To spare a system call, a rank does not read its CPU clock after a run that is no longer than its op's last two (`is_as_long_as_ever` in `src/timeline/lane_writer.h`).
If those two were long, a loss fits into the run unseen. The next reading finds it, and puts it into the stretch that has just ended.

**Test.** `test_a_lost_core_is_charged_once_after_longer_runs_of_its_op` in `tests/e2e/known/test_simulated_losses.py`, which is expected to fail. Its program and control are in `tests/agent/open_loss_bugs_test.cpp`.
