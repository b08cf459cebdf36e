# watch-tells-hang-again-after-restart

Fixed. Found by a model testing 535f446.

**How it showed.** An agent was killed while a job hung. For about a second `status` showed no hang, and then `watch` told of the same one again.

**Cause.** The first agent's successor stores an empty stall at once (`src/agent/missing/stall_watch.cpp`), and looks only after a second of stillness. `RunWatch::new_hang` (`src/query/live/run_watch.cpp`) forgets what it has told at the first empty one.

**Fix.** The successor saves nothing for its first second, in which all agents look again. A hang that is over is taken back that much later.

**Test.** `IsNotTakenBackWhileItLastsWhicheverAgentIsRestarted` in `tests/query/hang_test.cpp`.
