# successor-moves-its-logs

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Two of four standing collectors shared a host, and one of them was replaced on another during an MPI job. When the job's agent died later, its successor saved no more, though all collectors were healthy.
For half of the jobs, `recover` then gave status 3 and `verify --repair` gave 1.

**Cause.** `Writer::place_all` (`src/store/writer/writer.cpp`) places all logs anew at the first reply, also those that were resumed from the redo log. The slots' hosts have changed, so the logs no longer equal those that the collectors hold.

**Test.** `test_an_agents_successor_saves_after_a_collector_was_replaced` in `tests/e2e/known/test_operator.py`.
