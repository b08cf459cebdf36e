# periodic-dump-loses-its-file

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Nine dumps each follow an `MPI_Reduce` and wait 200 ms for a named pipe. `top --by file` has only the first two. Without that call the dump lies in a stretch that is mostly short, and keeps its file.

**Cause.** A stretch whose last two runs were long is not overdue, and a blocked thread is not sampled while on time (`Deadline::turn` in `src/probe/watch/deadline.cpp`).

**Fix.** A stretch in which the watchdog saw a wait for a file is watched from its start in its next three runs. Looks grow sparser while that wait lasts, so that it does not fill the ring.

**Tried, and left.** Watching every stretch that sleeps would have put the samples of usual sleeps among those of all delays.

**Left.** Under AddressSanitizer only the first dump has samples. Why is not known, and the test is left out of the sanitizer builds.

**Cost.** A rank that waits over 5 ms for a file in every step wakes its watchdog a few times meanwhile.

**Test.** `test_a_dump_that_is_slow_each_time_keeps_its_file` in `tests/e2e/test_mpi_odd_waits.py`.
