# chain-mixes-components-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. In a chain of coupled jobs, ranks are moved between components, as docs/coupled.md advises, so that another one is the largest. A pattern then reads the atmosphere's steps of one job and the ocean's of the next as one series, with no word.
`runs` says that 200 steps were run again, though none was. `why step 300` gives the ocean's step and calls the atmosphere's the same one. Step 1000, which the atmosphere took, reads "pending: the run ended before it". `runs` refuses `--component`. `compare` pairs the same two runs rightly.
It failed in 3 of 3 runs; the control, with an unchanged layout, passes.

**Cause,** as read from the code of that commit: src/query/commands/experiment/experiment.cpp:34-50 and 83-88 take each job's largest component, and never check that it is the same one.

**Fix.** Each job's steps are the `counterpart` of the first job's, as in `compare`. The newest job was rejected as the model, since answers would then change as the chain grows.

A model that tested this found that a resized ensemble's job was left out, since all its members fit. The job's own choice now stands if it is among them.

**Test.** `test_an_experiment_reads_one_components_steps_throughout` in `tests/e2e/test_components.py`.
