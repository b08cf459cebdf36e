# rebuild-splits-an-experiments-op

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** A program is built again with more lines above its loop, between two jobs of an experiment. The op with five sixths of the time is then two rows of `profile`.

**Cause.** `src/query/commands/experiment/experiment_sums.cpp` matches ops by their names, which hold line numbers. `compare` has a rule for moved lines, which is not used there.

**Fix.** Ops that one job has and the next lacks are paired with new ones that differ only in their lines, in the order of those, if there are as many (`src/query/commands/experiment/moved_ops.h`). The row has the latest name.

**Cost.** `top --by op` and `profile` of an experiment decode each job's totals once more.

**Test.** `RebuiltProgram.HasOneRowForEachOpOfItsExperiment` in `tests/query/agent_faults_test.cpp`.
