# death-in-finalize-prints-errors

Open. It is what the fix of [survivors-print-library-errors](survivors-print-library-errors.md) left. A model then reproduced it.

**How it showed.** Under Open MPI 5 with ULFM, one of three ranks dies a second after the others have entered `MPI_Finalize`. Both print `NBC_Progress: an error 75`, which they do not without lastin. The test needs that library, so it runs in `make test-mpi`.

**Cause,** as read from the code: `LastMeetings::announce` in `src/probe/mpi/last_meetings.cpp` has begun an `MPI_Iallreduce` by then, and the library prints that line when it meets a dead rank.

**Test.** `test_a_death_while_the_others_finalize_brings_no_errors_from_lastins_calls` in `tests/e2e/known/test_ulfm.py`, which is expected to fail.
