# pause-renames-communicator

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: two communicators are named `column` at the same moment, while one host's agent is stopped for 0.6 s. They become `column` and `column.rank2`, in place of `column.rank0` and `column.rank2`. So a script's `why column.rank0` fails for this run, and the names of two runs no longer match.
It showed in 3 of 3 runs. The control has no pause.

**Cause,** as read from the code of that commit: the hearing of 0.2 s goes by when claims reach the first agent (src/agent/reduce/name_registry.cpp:59, 80), and not by when the ranks set the name, as docs/mpi.md says.

**Fix.** A claim carries the time at which the rank set the name. The first agent decides once every agent has answered that it has read its ranks up to 0.2 s later (`src/agent/roll_call.h`, which marks used already).

**Cost.** One question to each agent for a burst of names. A communicator that is named during an outage has its records held until that ends, for 30 s at most, or 2 s once the job has ended. After that the names are as before this fix.

**Test.** `InAnOutage.CommunicatorsAreNamedByWhenTheirRanksNamedThem` in `tests/query/agent_faults_test.cpp`.
