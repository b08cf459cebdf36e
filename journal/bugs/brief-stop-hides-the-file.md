# brief-stop-hides-the-file

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** A rank waits 1.5 s for a named pipe, and is stopped for 0.1 s of that. The cause reads `stopped`, and has no file.

**Cause.** One sample of a stop decides the state, whatever the others show (`describe_work` in `src/agent/stacks/activity.cpp`).

**Test.** `test_a_long_wait_for_a_file_is_not_told_as_a_brief_stop` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
