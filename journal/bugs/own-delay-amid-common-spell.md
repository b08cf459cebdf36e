# own-delay-amid-common-spell

Open. It is what the fix of [own-delay-after-common-one](own-delay-after-common-one.md) leaves, which says what was weighed. Found by the model that made that fix.

**How it shows.** All nodes lose 160 ms in an op between two triggers of a seldom barrier, and one node 50 ms more. The record names the node, and the common time is in no cause of it.
If a common run is the worst, and the common time is more, the one cause has scope `all`. A barrier of each step has both.

**Test.** `test_a_nodes_own_delay_and_the_common_spell_around_it_are_both_causes` in `tests/e2e/known/test_runtime.py`.
