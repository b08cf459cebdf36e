# linked-file-has-two-names

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a slow file is opened through a symbolic link, as inputs in a run's folder often are, or by a path with `..`, and both `open` and `read` take time.
With 300 of each 360 ms on that file, no step names it, and `top --by file` says that no step was held up by a file. If one of the two calls has over half, the file is charged only that part.
It showed in every run (3 of 3). A named pipe stands for the file. `control` opens it by its real path.

**Cause,** as read from the code of that commit: src/probe/watch/blocked_file.cpp:36-50 keeps the path as given for `open`, and lines 24-34 the resolved one for `read`, so src/agent/stacks/slow_file.cpp:39 counts two files.

**Fix.** The agent resolves a sample's path by `openat2` with `RESOLVE_CACHED`, which never asks the file system.

**Tried, and left.** `realpath` can hang with the file system, in the watchdog or in the agent. Before Linux 5.12, or where the cache must be checked with a server, the two names remain.

**Cost.** Three system calls for each file of a cause.

**Test.** `AFileBehindALinkHasOneName` in `tests/agent/activity_test.cpp`.
