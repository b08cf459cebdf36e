# linked-file-has-two-names

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a slow file is opened through a symbolic link, as inputs in a run's folder often are, or by a path with `..`, and both `open` and `read` take time.
With 300 of each 360 ms on that file, no step names it, and `top --by file` says that no step was held up by a file. If one of the two calls has over half, the file is charged only that part.
It showed in every run (3 of 3). A named pipe stands for the file. `control` opens it by its real path.

**Cause,** as read from the code of that commit: src/probe/watch/blocked_file.cpp:36-50 keeps the path as given for `open`, and lines 24-34 the resolved one for `read`, so src/agent/stacks/slow_file.cpp:39 counts two files.

**Test.** `test_a_file_behind_a_link_is_charged_its_open_and_its_read` in `tests/e2e/known/test_ops.py`, which is expected to fail.
