# c-api-timeout-reads-failed

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a program on the C API loses contact for longer than `--node-timeout`: a node is paused, a host is cut off, or only lastin's own UDP is blocked. It carries on as the manual says, runs all its steps, and every node and launcher exits with 0. The run reads `failed`. Steps that the program did run read `pending` with `run_failed`, "the run ended before it", and the last recorded ones are dropped with `run_failed`, for good.

It repeated 3 of 3 times with a pause on one machine, and in 5 of 5 runs on three hosts (three cuts, a pause, UDP blocked). In the control the pause is shorter than the timeout, and the run reads `ended`.

**Cause,** as read from the code of that commit: `Core::on_timer` (src/job/core.cpp:167) calls `Lifecycle::time_out`, whose `FailureReason` is never marked `only_profiling_`. Only `Core::fail` (line 76) marks one. So `Core::drain` and the launcher's note take it for the program's failure.

**Fix.** On the C API a timeout is marked as ending only the profiling, like any other failure of lastin's.

**Cost.** None.

**Test.** `LoseOnlyTheirProfilingWhenOneIsSilentForTooLong` in `tests/sim/foreign_test.cpp`.
