# computing-between-polls-hides-a-slow-node

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** On the runtime, one node always works for 30 ms and the others for 10. They compute until the trigger comes, and poll for it. The slow node is charged under half of its cost.

**Cause.** Such a loop counts as work, though its event ends it. See [polling-hides-a-slow-node.md](polling-hides-a-slow-node.md).

**Why it stays.** A thread sees the same polls in a loop that fills the time until the event, and in a loop of fixed work that stops asking once it has seen the event.
Taking both for waits would send the second one's chain to a node that held nothing up. `Polls.BetweenPiecesOfWorkAreNoWait` holds that choice.

**Test.** `test_a_slow_node_is_charged_though_the_others_compute_until_it_comes` in `tests/e2e/known/test_paths.py`, which is expected to fail.
