# cause-and-link-differ-on-the-usual

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** One of 299 runs of an op in a step is late. The step's cause has `runs` 1 and usually takes 214 us, while its link, and so the viewer's waterfall, says 830 ns.

**Cause.** Probably, the step's judge holds the op against its sum in a usual step, but keeps the count of the late runs (`src/steps/step_judge.cpp`).

**Test.** `test_one_run_of_an_op_has_one_usual_time_in_a_steps_cause_and_chain` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
