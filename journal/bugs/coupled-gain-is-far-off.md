# coupled-gain-is-far-off

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In 25 simulated jobs of models that run side by side, one rank's gain and one component's are off by over a fifth, and by over 2% of the run.

**Cause.** Probably, a component that waits for as long as another works is taken to run in sequence with it (`src/query/slack.cpp`). See [components-and-gains.md](../components-and-gains.md).

**Test.** `test_the_gains_of_models_that_run_side_by_side_are_what_mending_gives` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
