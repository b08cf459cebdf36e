# delay-of-all-goes-to-the-lagging-rank

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Marked steps have no collective, and their halos overlap work, so three ranks run ahead of a slower one. A delay that all have in one op is charged to that one, if it is shorter than their lead.

**Cause.** `take_same_number` in `src/agent/walk/peers.cpp` counts runs from the previous trigger, which is the mark of the last rank. A peer that is ahead has begun its run by then, and reads as on time.

**Fix.** Where the generation is one of marks, the question names the step and the run's number in it, and each peer counts from its own mark of that step. A peer without that mark counts as before.

**Cost.** Two more numbers in a question, and a search of each peer's marks.

**Test.** `RanksThatRunAheadOfTheMarksAreLateWithTheOthers` in `tests/agent/step_shapes_test.cpp`.
