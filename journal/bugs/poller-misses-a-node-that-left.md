# A node that left its program is not noticed by nodes that poll

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** On the runtime, node 1 returns before it arrives, and node 0 calls `triggered()` for that generation in a loop. The run never ends. It is what [early-return-hangs-the-run](early-return-hangs-the-run.md) left.

**Cause.** Only a thread in `wait()` is known to need its event.

**Why it is not fixed.** A program may poll for something that never comes, such as an order to stop, and then finish well. Until it does, it makes the same calls as this one, so any rule that fails this run fails that one too.

**Test.** `test_a_node_that_leaves_early_fails_a_run_whose_others_poll` in `tests/e2e/known/test_probe.py`.
