# late-marks-leave-step-to-a-small-part

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, programs of three ranks and of two mark their steps. An agent of the larger is cut off for 69 s as they begin, and `step` is then the smaller's. After a cut of 29 s it is the larger's.

**Cause.** `widest_markers` in `src/steps/step_rule.cpp` goes by when marks were told, and not by when they were made.

**Test.** `test_step_is_the_largest_parts_though_its_agent_was_cut_off_for_a_minute` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
