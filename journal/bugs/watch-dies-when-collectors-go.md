# watch-dies-when-collectors-go

Fixed. Found by a model testing 535f446.

**How it showed.** All three standing collectors were killed or stopped during an MPI job with guessed steps. `watch` told of no `silence`, and exited with 1 and "lastin: map::at". So did `list step --follow`.

**Cause.** `DerivedSteps::progress` (`src/query/steps/derived_steps.cpp`) lists the run again, and gets no barriers and a doubt. It cuts the old rule's steps from that, and `moves_of` (`src/steps/loop_moves.cpp`) throws `std::out_of_range` for the rule's barrier.

**Fix.** A look that sees less than the one before is not cut. The earlier steps stay, with the new look's doubt.

**Cost.** None.

**Test.** `Outage.LeavesALiveRunItsStepsWithADoubt` in `tests/query/unfinished_runs_test.cpp`.
