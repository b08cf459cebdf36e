# brief-move-loses-steps

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps 801 to 1200 make their call on a duplicate of the world. They become one step of 2 s, the run's slowest, and step 1400 is shown as 1000.
Repeated: 3 of 3. Control (no move): passes.

**Cause,** as read from the code of that commit: `moves_of` (src/steps/loop_moves.cpp:83-89) passes over a barrier if the loop is back within 60 s, and adds a doubt only for communicators that are remade at one place.

**Test.** `test_steps_that_move_to_another_communicator_and_back_keep_their_count` in `tests/e2e/known/test_steps.py`, which is expected to fail.
