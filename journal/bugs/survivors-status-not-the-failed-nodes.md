# The launcher exited with a survivor's status

Fixed. Found by a model testing 1593be0.

**How it showed.** It named node 2, which returned 7, and exited with 1 in 43 of 60 runs.

**Cause.** The status was that of the first to exit.

**Fix.** It is that of the first to exit among the nodes that are named.

**Test.** `test_the_status_is_that_of_the_node_that_is_named` in `tests/e2e/test_signals.py`.
