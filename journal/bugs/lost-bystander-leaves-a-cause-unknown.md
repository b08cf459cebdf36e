# lost-bystander-leaves-a-cause-unknown

Open. It is what the fix of [lost-bystander-drops-other-barriers-records](lost-bystander-drops-other-barriers-records.md) left. A model then reproduced it.

**How it showed.** In the simulator, an ocean waits for node 19 of an atmosphere, which is once 50 ms late. Node 0 is in neither, and is frozen. The cause has the right node and length, but the kind `unknown`. If node 0 freezes later, it is node 19's op.

**Cause,** as that page gives it: questions for a node outside the barrier take the world's tree, and so pass node 0.

**Test.** `test_a_frozen_node_that_no_chain_passes_hides_no_cause` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail.
