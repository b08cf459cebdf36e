# watch-tells-hang-again-after-restart

Open. Found by a model testing 535f446.

**How it showed.** An agent was killed while a job hung. For about a second `status` showed no hang, and then `watch` told of the same one again.

**Cause.** The first agent's successor stores an empty stall at once (`src/agent/missing/stall_watch.cpp`), and looks only after a second of stillness. `RunWatch::new_hang` (`src/query/run_watch.cpp`) forgets what it has told at the first empty one.

**Test.** `test_a_hang_is_told_once_though_an_agent_is_replaced` in `tests/e2e/known/test_agent_faults.py`.
