# own-delay-amid-common-spell

Open. It is what the fix of [own-delay-after-common-one](own-delay-after-common-one.md) leaves, which says what was weighed. Found by the model that made that fix.

**How it shows.** All nodes lose 160 ms in an op between two triggers of a seldom barrier, and one node 50 ms more. The record has one cause, of scope `all`. A barrier of each step names the node.

**Test.** `test_a_nodes_own_delay_amid_a_longer_spell_of_all_nodes_is_a_cause` in `tests/e2e/known/test_runtime.py`.
