# pause-renames-communicator

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: two communicators are named `column` at the same moment, while one host's agent is stopped for 0.6 s. They become `column` and `column.rank2`, in place of `column.rank0` and `column.rank2`. So a script's `why column.rank0` fails for this run, and the names of two runs no longer match.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: the hearing of 0.2 s goes by when claims reach the first agent (src/agent/reduce/name_registry.cpp:59, 80), and not by when the ranks set the name, as docs/mpi.md says.

**Test.** `test_an_agents_pause_changes_no_communicators_name` in `tests/e2e/known/test_outages.py`, which is expected to fail.
