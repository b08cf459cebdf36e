# status-misses-a-paused-node-0

Fixed. Found by a model testing a commit after 535f446.

**How it showed.** Node 0 was in no barrier, and the members needed its messages. While it was paused, `status` named only them.

**Cause.** Silence reaches the store only through node 0.

**Fix.** For a barrier that waits, and whose root the collectors hear, `status` names node 0 if they do not hear that. Having its children report would have needed a writer on each. A node 0 that is cut off only from the collectors is named too, as a root is.

**Test.** `test_a_paused_node_0_is_named_though_it_is_in_no_barrier` in `tests/e2e/test_node_faults.py`.
