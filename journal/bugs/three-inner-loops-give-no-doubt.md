# three-inner-loops-give-no-doubt

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: unmarked steps with three loops of sums: 40 iterations of 0.1 ms, 6 to 8 of 0.6 ms, and 6 of 0.45 ms. No call is made just once in a step.
lastin takes the first solver's iterations for the steps, and counts 9,600 for 240 with no doubt. Three quarters of the time lie in each fortieth of them.
It showed in 3 of 3 runs, and in a random model. In the control the last loop has one turn.

**Cause,** as read from the code of that commit: the doubt of long turns looks only at single long generations that end at the chosen call (`solves_of` in src/steps/main_loop.cpp), and `doubt_of_level` skips calls that come in bursts.

**Fix.** The steps have a doubt if a few turns hold bursts of another call and a fifth of the time, or half if they are over 64 turns apart. With half for all, four ranks on three cores had no doubt. A loop that ends between two evenly spaced bursts has none, since a solver runs whole.

**Cost.** Steps whose output is a loop of collectives, and takes that much time, can have that doubt too.

**Test.** `OneOfSeveralSolversIsNotTakenForTheStepsWithoutADoubt` in `tests/agent/step_shapes_test.cpp`.
