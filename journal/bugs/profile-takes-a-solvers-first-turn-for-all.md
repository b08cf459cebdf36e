# profile-takes-a-solvers-first-turn-for-all

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** A solver of a few short iterations follows long work. `profile` gives the op into the first iteration two to four times its time, and takes that from the op between iterations. After 21 s it was 756 ms for 240.

**Cause.** A short generation is walked if its place has had no sample for 2 s (`sample_due` in `src/agent/reduce/column_recorder.cpp`). That is nearly always the first after the long work. It then stands in for all that end at that place, with the weight of a random sample.

**Fix.** A place keeps its samples apart by the place of the generation before, so a first iteration stands in only for first iterations.

**Rejected.** Taking the due sample from a random later generation removes the bias, but leaves the figure to a handful of samples.

**Cost.** A search among up to eight entries for each generation.

**Test.** `OfASolversFirstIterationStandInForNoOthers` in `tests/agent/healthy_ops_test.cpp`.
