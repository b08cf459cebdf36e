# more-sub-cycles-have-no-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a loop of 0.3 ms of work and a halo exchange runs 50 times for 20 in each tenth step, as with adaptive sub-cycles or a solver without sums. Steps are marked.
Those steps take 27 ms for 18, and have no cause, or one of microseconds. `top --by op` lacks most of the time too. The chain lists the further runs.
It showed in 3 of 3 runs, in 17 or 18 of 18 steps. The control has a sum in place of the halo.

**Cause,** as read from the code of that commit: `charge_long_ops` looks only at one rank's runs that outlast the whole usual leg, and `charge_extra_runs` only at more collectives (src/steps/step_judge.cpp:207, 333).

**Fix.** A slow generation's chain is held against the usual step's, and a loop that turns more often in it is the cause (`src/steps/chain_loops.cpp`). It is one rank's only if that rank was last by more than it usually is. A first version took its whole margin, and a model testing it saw all ranks' turns put on one that is always last.

**Cost.** Where the folds hide which of several loops it was, the time stays unexplained.

**Test.** `FurtherTurnsOfALoopAreTheCauseWithAnyCollectivesOrNone` in `tests/agent/step_shapes_test.cpp`.
