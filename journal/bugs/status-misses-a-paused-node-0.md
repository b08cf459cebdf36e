# status-misses-a-paused-node-0

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Node 0 is a server that is no member of the barrier, and whose message the members need in each step. It is paused. For as long as that lasts, `status` says only that the generation "waits for nodes 1-3", which are all well, and `silent` is empty.
It repeated every time. In the control the server is node 3, and `status` adds "no answer from node 3".

**Cause,** as read from the code: silence reaches the store only through node 0 (`Core::report_silence` in src/job/core.cpp, `judge` in src/store/reader/status.cpp). `FailureDetector::report` finds nobody above an unreachable node 0, and tells no one. So a silent node 0 shows only for barriers of which it is the root.

**Test.** `test_status_names_a_paused_node_0_that_is_no_barriers_root` in `tests/e2e/known/test_runtime_faults.py`, which is expected to fail.
