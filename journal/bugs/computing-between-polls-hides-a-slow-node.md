# computing-between-polls-hides-a-slow-node

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** On the runtime, one node always works for 30 ms and the others for 10. They compute until the trigger comes, and poll for it. The slow node is charged under half of its cost.

**Cause.** Such a loop counts as work, though its event ends it. See [polling-hides-a-slow-node.md](polling-hides-a-slow-node.md).

**Test.** `test_a_slow_node_is_charged_though_the_others_compute_until_it_comes` in `tests/e2e/known/test_paths.py`, which is expected to fail.
