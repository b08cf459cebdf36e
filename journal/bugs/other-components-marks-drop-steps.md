# other-components-marks-drop-steps

Fixed in part. Found by a model testing f195e2d.

**How it showed.** Only the component without rank 0 marked its steps, and up to a quarter of them read `dropped`.

**Cause.** Steps were cut from rank 0's barrier by the marks' times, so two marks could fall in one generation. Marks from another host could also come after the generations that they precede.

**Fix.** A barrier of the markers' own is preferred. A cut by times waits for a later mark, or for 2 s.

**Test.** `others_mark marked` in `tests/e2e/test_mpi_step_communicators.py`, and `MarksFromAnotherHostMayComeAfterTheirGenerations` in `tests/agent/step_moves_test.cpp`.

**Cost.** A step that is cut by times is saved one step later.

**Still open.** If the markers' lowest rank is on another host, their barrier's records never reach the agent that cuts steps. Components that drift apart then still have steps dropped.
See `test_steps_that_another_hosts_component_marks_are_all_saved` in `tests/e2e/known/test_steps.py`.
