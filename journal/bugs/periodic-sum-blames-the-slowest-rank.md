# periodic-sum-blames-the-slowest-rank

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: each third step has 10 ms of radiation on all ranks, then the usual 40 sub-cycles, and then 1 ms of diagnostics with a sum of their own. Rank 1 is 2% slower than the next.
In 147 of those 166 steps the diagnostics "added" 8 or 9 ms, in about 60 of them on rank 1 alone. `top --by op` gives them 1.2 s for 0.17, and the radiation 0.19 for 1.7. Rank 1 "cost" 7.4% of the run.
It showed in 4 of 4 runs. The control has three long sub-cycles, so its chain is not folded.

**Cause,** as read from the code of that commit: the radiation lies in the chain's fold, so `charge_new_phase` puts what is left on the phase's last op, and on the rank with most of the listed links (src/steps/step_judge.cpp:278, 309-310).

**Fix.** In a phase that most steps lack, an op that the usual step has is no cause for being there. If such a phase's chain is folded, what its links do not show is unexplained.

**Cost.** The radiation of that program lies in the fold, so it is unexplained too.

**Test.** `PeriodicWorkIsNotPutOnTheOtherOpsOfItsStep` in `tests/agent/step_shapes_test.cpp`.
