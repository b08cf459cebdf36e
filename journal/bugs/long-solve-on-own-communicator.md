# long-solve-on-own-communicator

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: the solver works on a duplicate of the world, as solver libraries do, or on a part of it, as a multigrid's bottom solver does. In some steps it needs 300 iterations for 30.
Those steps lose 41 ms and have no cause, or `top` gives "lastin itself, +0.1 ms". `why` adds that the step "has about 298 turns of a loop with no collective", and every run ends with "these steps may not be the model's", though each turn has an `MPI_Allreduce` that lastin saved. With the solver on the world, all is right.
Repeated 3 of 3, in all four steps each time.

**Cause,** as read from the code of that commit: phases and their runs come only from the generations of the steps' own barrier (src/steps/step_judge.cpp, `add_new_causes`), and src/steps/message_loop.cpp does not see other communicators' collectives (inferred).

**Fix.** A slow generation's chain is held against the usual step's, and a loop that turns more often in it is the cause (`src/steps/chain_loops.cpp`). A loop that crosses another barrier is no longer said to have no collective. A first version left that doubt out even where a fault had cost the other barrier's generations, which `tests/less_evidence` caught.

**Test.** `FurtherTurnsOfALoopAreTheCauseWithAnyCollectivesOrNone` in `tests/agent/step_shapes_test.cpp`.
