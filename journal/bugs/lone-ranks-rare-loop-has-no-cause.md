# lone-ranks-rare-loop-has-no-cause

Open. It is what the fix of [regress-output-of-all-put-on-one-rank](regress-output-of-all-put-on-one-rank.md) left. A model then reproduced it.

**How it showed.** In the simulator, one step has 20,000 pieces of 10 us on rank 0, each followed by a broadcast. With four ranks on a host rank 0 is charged those 200 ms. With one on each, no rank is.

**Cause,** as that page gives it: such short runs are held only against ranks of the same host.

**Test.** `test_a_rare_loop_is_a_cause_with_one_rank_on_a_host` in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. Its program and control are `OpenCauseBugs.ARareLoopOfOneRankThatIsAloneOnItsHost` in `tests/agent/open_cause_bugs_test.cpp`.
