# set-up-joins-a-nest-to-its-parent

Open. It is what the fix of [regress-nests-shared-delay-put-on-one-rank](regress-nests-shared-delay-put-on-one-rank.md) left. A model then reproduced it.

**How it showed.** In the simulator, two domains of two ranks run the same code, and exchange boundaries in every fourth step. Both ranks of one lose 10 ms. After a set-up with ten sums of the world, one rank is charged for it. After three sums it is common.

**Cause,** as inferred: ranks that have met eight times and then exchange messages are peers, since the rows of a grid must be. See [slow-row-is-put-on-all](slow-row-is-put-on-all.md), which is the same doubt decided the other way.

**Test.** `test_a_delay_of_a_whole_nest_is_no_single_ranks` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ADelayOfANestThatMetItsParentInTheSetUp` in `tests/agent/open_cause_bugs_test.cpp`.
