# regress-caught-error-costs-5-s-at-the-end

Fixed. Found by a model testing the fix of [finalize-in-a-handler-hangs](finalize-in-a-handler-hangs.md), which caused it. No release had it.

**How it showed.** One rank caught an exception from its MPI error handler, and then finalized. A later rank's `MPI_Finalize` took 5 s, not 0.14.

**Cause.** After a throw, the call that was left still seemed to be under way, so the last meeting was called off.

**Fix.** A call that an error handler has left does not call it off. That removed one trigger of the 5 s, whose cause was [mended later](regress-finalize-in-a-handler-costs-5-s.md).

**Test.** `test_a_caught_error_calls_off_no_last_meeting` in `tests/e2e/test_mpi_harmless.py`.
