# watch-mute-when-first-host-freezes

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: rank 0's host freezes, while the launcher and two collectors live on elsewhere. The whole job then stands still. Any other host's freeze is told.
`watch --stalled 3` printed nothing in 40 s, nor in 140 s, though `status` said "the agent on rank 0's host is silent" all along.
It showed in every run (5 of 5).

**Cause,** as read from the code of that commit: only the first agent saves a hang (src/agent/missing/stall_watch.cpp:132), and src/cli/watch.cpp:55-57 looks only at the whole job's silence, never at the root's heartbeat as `status` does.

**Fix.** `watch` asks for the first agent's heartbeat as `status` does, and tells of a silence once that has been missing for `--stalled`. Telling at once would report each restart of that agent.

**Test.** `test_watch_speaks_when_the_first_host_freezes` in `tests/e2e/test_mpi_hangs.py`.
