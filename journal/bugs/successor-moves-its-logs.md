# successor-moves-its-logs

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Two of four standing collectors shared a host, and one of them was replaced on another during an MPI job. When the job's agent died later, its successor saved no more, though all collectors were healthy.
For half of the jobs, `recover` then gave status 3 and `verify --repair` gave 1.

**Cause.** `Writer::place_all` (`src/store/writer/writer.cpp`) places all logs anew at the first reply, also those that were resumed from the redo log. The slots' hosts have changed, so the logs no longer equal those that the collectors hold.

**Fix.** The redo log says of each log whether it has been placed, before any collector hears of it. Only those that have not are moved. Never moving a resumed log would have kept a guess that was made before the first reply.

**Test.** `Placement.ASuccessorMovesOnlyLogsOfWhichNoCollectorKnows`.
