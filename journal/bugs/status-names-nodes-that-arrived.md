# status-names-nodes-that-arrived

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a runtime on the C API reads messages only when it needs them, as docs/c-api.md allows. The root's own op hangs, and the six other nodes have long since arrived and passed their records up. `status` says that the barrier "waits for nodes 0-6". If an inner combiner hangs, it names that one's whole subtree. No fault is needed.

It repeated 3 of 3 times. In the control a thread reads the messages, and `status` names node 0 alone.

**Cause,** as read from the code of that commit: the root has not read its children's records, so it still awaits them. A child that has passed up has nothing missing, and then sends no report (src/arrival/missing_arrivals.cpp:26). `missing_below` (line 14) takes no report to mean that the whole subtree is missing.

**Fix.** On the C API each member reports on the first generation that it has yet to pass on, so a parent knows which records merely lie unread. One that lacks nothing and has not passed on names itself.

**Cost.** One message for each member in a generation that lasts over 0.6 s, on the C API only.

**Test.** `AreNotAwaitedWhileOneOfThemHangs` in `tests/sim/foreign_test.cpp`.
