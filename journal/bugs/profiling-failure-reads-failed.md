# A program that outlives its profiling reads `failed`

Fixed. Found by a model testing 1593be0.

**How it showed.** The nodes disagreed on a barrier, got `LASTIN_FAILED`, did all their steps and exited with 0. `runs`
said `failed`, which the manual keeps for the application's failure.

**Cause,** as read in the code. The C API ends profiling through `Core::fail`, whose reason is stored as an
application's failure.

**Fix.** A failure's reason says whether only the profiling ended, in one more byte between nodes. The logs are then
closed with "recording stopped". A death, a silence and a `failure` given to `lastin_close` are still the program's.
Stopping the recording first would have been simpler, but drops the generations whose chains are still being walked.

**Test.** `test_a_program_that_outlives_its_profiling_reads_incomplete` in `tests/e2e/test_c_api_odd_calls.py`.
