# profile-takes-a-solvers-first-turn-for-all

Open. Found by a model testing the fixes after 535f446.

**How it showed.** A solver of a few short iterations follows long work. `profile` gives the op into the first iteration two to four times its time, and takes that from the op between iterations. After 21 s it was 756 ms for 240.

**Cause.** A short generation is walked if its place has had no sample for 2 s (`sample_due` in `src/agent/reduce/column_recorder.cpp`). That is nearly always the first after the long work. It then stands in for all that end at that place, with the weight of a random sample.

**Test.** `test_a_solvers_first_iteration_has_its_share_of_the_profile` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
