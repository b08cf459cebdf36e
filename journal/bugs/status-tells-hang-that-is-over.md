# status-tells-hang-that-is-over

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: during a long output, which reads as a hang, one host's agent is cut off and another's dies. The job goes on. For as long as the cut lasts, `status` says `stalled`, and that the run "has stood still", held up by rank 1 in `write_restart`. With the cut alone, the hang is withdrawn.
It showed in 3 of 3 runs. The control has the same cut, and no kill.

**Cause,** as read from the code of that commit: the first agent's successor withdraws its predecessor's hang only in `stall_.review`, which it does not reach until all agents have met (src/agent/agent.cpp:180-182). Its shipper sends heartbeats meanwhile, so src/query/live/barrier_status.cpp:96 takes the old hang for current.

**Fix.** Until it has met the others, the first agent's successor watches its own ranks, and takes the hang back once one makes a call.

**Test.** `IsTakenBackByASuccessorThatCannotMeetTheOthers` in `tests/query/hang_test.cpp`.
