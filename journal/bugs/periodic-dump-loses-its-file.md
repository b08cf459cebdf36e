# periodic-dump-loses-its-file

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Nine dumps each follow an `MPI_Reduce` and wait 200 ms for a named pipe. `top --by file` has only the first two. Without that call the dump lies in a stretch that is mostly short, and keeps its file.

**Cause.** A stretch whose last two runs were long is not overdue, and a blocked thread is not sampled while on time (`Deadline::turn` in `src/probe/watch/deadline.cpp`).

**Test.** `test_a_dump_that_is_slow_each_time_keeps_its_file` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
