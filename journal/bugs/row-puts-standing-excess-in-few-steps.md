# row-puts-standing-excess-in-few-steps

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, node 0 always needs 0.1 ms more, and node 1 loses 200 ms in each of three steps. Their host's row has 751 ms in three steps.

**Cause.** `lost_ns` takes in all its nodes' standing excess, but `steps` counts only the causes.

**Test.** `test_a_hosts_row_counts_the_steps_of_its_standing_excess` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
