# restart-of-all-is-put-on-the-writer

Open. Found by a model testing the fixes after 535f446.

**How it showed.** In every tenth step rank 0 gathers a field and writes it for 20 ms. If all ranks then write a restart file for 100 ms, rank 0 is charged 97 ms and all ranks 20. That is so for about the first ten runs of the op.

**Cause.** By a reading, the op of rank 0 begins at another call than the others do, and without a baseline `is_like` in `src/agent/walk/peers.cpp` finds it no peers. So all beyond its earlier runs is its own, and the step puts the rest on all.

**Test.** `test_the_writer_is_not_charged_the_restart_file_of_all` in `tests/e2e/known/test_mpi_models.py`, which is expected to fail.
