# rebuild-splits-an-experiments-op

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** A program is built again with more lines above its loop, between two jobs of an experiment. The op with five sixths of the time is then two rows of `profile`.

**Cause.** `src/query/experiment_sums.cpp` matches ops by their names, which hold line numbers. `compare` has a rule for moved lines, which is not used there.

**Test.** `test_an_op_is_one_row_of_an_experiment_though_its_lines_have_moved` in `tests/e2e/known/test_rankings.py`, which is expected to fail.
