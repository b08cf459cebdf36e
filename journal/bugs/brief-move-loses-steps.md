# brief-move-loses-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps 801 to 1200 make their call on a duplicate of the world. They become one step of 2 s, the run's slowest, and step 1400 is shown as 1000.
Repeated: 3 of 3. Control (no move): passes.

**Cause,** as read from the code of that commit: `moves_of` (src/steps/loop_moves.cpp:83-89) passes over a barrier if the loop is back within 60 s, and adds a doubt only for communicators that are remade at one place.

**Fix.** Where another barrier makes the loop's call three times at about its pace, in a pause of the loop's own, the later steps have a doubt that names it. The turns are still left out: counting them would hold back live steps after every pause, until the other barriers' counts had come.

**Cost.** In a live run the doubt can come a second or two after the steps.

**Test.** `StepsAfterABriefMoveHaveADoubt` in `tests/agent/step_moves_test.cpp`.
