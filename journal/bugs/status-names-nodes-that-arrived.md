# status-names-nodes-that-arrived

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a runtime on the C API reads messages only when it needs them, as docs/c-api.md allows. The root's own op hangs, and the six other nodes have long since arrived and passed their records up. `status` says that the barrier "waits for nodes 0-6". If an inner combiner hangs, it names that one's whole subtree. No fault is needed.

It repeated 3 of 3 times. In the control a thread reads the messages, and `status` names node 0 alone.

**Cause,** as read from the code of that commit: the root has not read its children's records, so it still awaits them. A child that has passed up has nothing missing, and then sends no report (src/arrival/missing_arrivals.cpp:26). `missing_below` (line 14) takes no report to mean that the whole subtree is missing.

**Test.** `test_status_names_only_the_hung_root_though_it_has_not_read_its_children` in `tests/e2e/known/test_c_api_nodes.py`, which is expected to fail.
