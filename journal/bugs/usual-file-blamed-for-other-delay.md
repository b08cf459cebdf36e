# usual-file-blamed-for-other-delay

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: one rank waits for a file in every step, as rank 0 does for its log, and the others do not. In a few steps that rank loses 25 ms more, by computing or on another file.
`why step` says that it took 25 ms more than usual, "was blocked in read, called from sync_log. The file was .../log", though the log took its usual 40 ms. `top --by file` ranks the log, and not the slow file.
It showed in every run (3 of 3), in 9 of 10 delayed steps. Named pipes stand for the files. `control` leaves out the wait in every step.

**Cause,** as read from the code of that commit: src/agent/stacks/activity.cpp:82 caps the usual blocking at the peers' typical time, so a generation's state and file are those of the rank's standing excess. The step keeps them, though it is charged only the rest.

**Test.** `test_a_file_that_takes_its_usual_time_is_not_blamed` in `tests/e2e/known/test_ops.py`, which is expected to fail.
