# periodic-work-is-taken-for-the-step

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps, each with a solver of 15 iterations and then one sum of its own. Each third step has 20 ms of biology.
lastin counts 79 steps for 240, with no doubt and no word of the sum that each step makes once.
It showed in 3 of 3 runs, and in a random model. The control has biology in every step.

**Cause,** as read from the code of that commit: `loop_around_solves` takes the biology for the work between solves, though another collective comes three times in each, and gives no doubt if all such solves are equally long (src/steps/main_loop.cpp:160, 482).

**Fix.** A call that ends each solve, and comes more often than the long work does, tells the steps. They have a doubt that names the other reading.

**Test.** `PeriodicWorkBeforeASolveIsNotTakenForTheStep` in `tests/agent/step_shapes_test.cpp`.
