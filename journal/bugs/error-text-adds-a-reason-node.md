# error-text-adds-a-reason-node

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** An op of node 1 throws "no data; node 2 failed: to send it". `reason_nodes` then has node 2 as well.

**Cause.** The nodes are parsed from the reason's words (`src/record/reason.cpp`), and not stored.

**Test.** `test_an_ops_own_error_names_no_further_node` in `tests/e2e/known/test_paths.py`, which is expected to fail.
