# communicator-made-before-free-halves-steps

Fixed. Found by a model testing f195e2d.

**How it showed.** `new = split(); free(old)` at one place gave two barriers that took turns. Steps were halved or dropped, and the pauses read as slow steps.

**Cause.** A barrier was vacant only if its communicator had been freed before the new one was made.

**Fix.** It is also vacant if the old one was in use by then, and was freed before the new one's first generation. Several that are made at one go keep their own barriers.

**Test.** `rolling` in `tests/e2e/test_mpi_step_communicators.py`.

**Cost.** Such a program has one barrier where it had two. See also [overlapping-communicators-share-the-steps](overlapping-communicators-share-the-steps.md).
