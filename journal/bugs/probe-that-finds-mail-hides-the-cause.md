# probe-that-finds-mail-hides-the-cause

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a rank polls for its halo with `MPI_Testall`, and calls `MPI_Iprobe` for any message before each poll, to keep the library moving. An unrelated message, which it receives later, has already come, so the probe succeeds each time.
None of ten 50 ms delays in the neighbour's own code is named. They read `unknown`, on the rank that waited, though the delayed op is in the neighbour's timeline. By hand, `top` then also said that mending the other slow rank would gain 9 ms, for 130.
Repeated 3 of 3, 0 of 10 named each time.

**Cause,** as read from the code of that commit: src/probe/mpi/models.h:188 takes each successful probe for the end of a wait, even of the same message again; request_models.h guards against that for requests (`spent`). That the walk then finds only brief waits is inferred.

**Fix.** A probe that finds a message again, with no other call since, counts as a failed poll (`src/timeline/found_mail.h`).

**Cost.** None that was measured.

**Test.** `AProbeThatFindsTheSameMailAgainBringsNoNews` in `tests/timeline/lane_writer_test.cpp`.
