# pause-is-charged-for-each-barrier

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, a node with two workers is paused for 1 s, during the ops of two barriers. `top` charges it 2 s.

**Cause.** Probably, only causes in one run of one op count as one delay.

**Test.** `test_a_pause_that_held_up_two_barriers_is_charged_once` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
