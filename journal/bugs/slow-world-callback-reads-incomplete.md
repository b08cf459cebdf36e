# slow-world-callback-reads-incomplete

Open. Found by a model testing the fix of [world-callback-not-recorded](world-callback-not-recorded.md), whose cost it is.

**How it showed.** Under Open MPI 4, a healthy run reads `incomplete` if one host's delete callback on the world takes 7 s longer than another's. With 1 s it reads `ended`.

**Cause.** The recording then ends after the library's `MPI_Finalize`, where ranks can no longer meet. An agent whose ranks have ended waits 6 s for the others.

**Test.** `test_a_run_with_a_slow_callback_on_one_host_reads_ended` in `tests/e2e/known/test_probe.py`.
