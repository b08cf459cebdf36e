# slower-member-is-always-a-cause

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four ranks of an ensemble need 10 ms a step, and two others steadily 50. In 59 of the slower member's 60 generations, its op is a cause of 40 ms.

**Cause.** Components share an op's typical time (`src/agent/timelines/op_kinds.cpp`). It is what [components-share-their-peers](components-share-their-peers.md) left.

**Test.** `test_a_steady_member_of_an_ensemble_is_not_held_against_a_quicker_one` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
