# node-with-more-ops-is-not-charged

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain load imbalance. Node 2 has eight tiles a step and the others four, each of 2.5 ms, under one name as the manual asks. It is last in every step and doubles the run, from 5 s to 10. `top --by node` charges it 0.06 s, and `profile` gives the op an imbalance of 0.03 s.
Repeated 3 of 3 times. The control, four tiles of twice the length, is charged 5.00 s.

**Cause,** as read from the code of that commit: `slowness_ns` (src/query/costs/op_judge.cpp:233) and the imbalance compare only the mean length of a run, never the number of runs. `MoreRuns` is used only for MPI steps (src/query/commands/top/top_costs.cpp:373). The manual's limits of the method do not list this.

**Fix.** Such a node's runs are restated as fewer and longer ones, and it is then judged as any slow node is (`src/query/costs/further_runs.h`). That goes only as far as fewer runs of other ops do not make up for them,
and as its workers need further rounds. The model now reads 5.4 s of 10.9.

The limit was first its surplus in all ops. A model testing that found a healthy op charged with what the node lost in another.
It was [at first](rank-with-more-blocks-is-not-charged.md) not done under MPI, where components that share code, and ranks that leave calls out, differ in their runs for other reasons.

**Cost.** None.

**Test.** `tests/query/further_runs_test.cpp`.
