# more-sub-cycles-have-no-cause

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a loop of 0.3 ms of work and a halo exchange runs 50 times for 20 in each tenth step, as with adaptive sub-cycles or a solver without sums. Steps are marked.
Those steps take 27 ms for 18, and have no cause, or one of microseconds. `top --by op` lacks most of the time too. The chain lists the further runs.
It showed in 3 of 3 runs, in 17 or 18 of 18 steps. The control has a sum in place of the halo.

**Cause,** as read from the code of that commit: `charge_long_ops` looks only at one rank's runs that outlast the whole usual leg, and `charge_extra_runs` only at more collectives (src/steps/step_judge.cpp:207, 333).

**Test.** `test_more_sub_cycles_without_a_collective_are_the_cause` in `tests/e2e/known/test_steps.py`, which is expected to fail.
