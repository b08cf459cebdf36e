# A program that outlives its profiling reads `failed`

Open. Found by a model testing 1593be0.

**How it showed.** The nodes disagreed on a barrier, got `LASTIN_FAILED`, did all their steps and exited with 0. `runs`
said `failed`, which the manual keeps for the application's failure.

**Cause,** as read in the code. The C API ends profiling through `Core::fail`, whose reason is stored as an
application's failure.

**Test.** `test_a_program_that_outlives_its_profiling_reads_incomplete` in `tests/e2e/known/test_c_api_and_launch.py`.
