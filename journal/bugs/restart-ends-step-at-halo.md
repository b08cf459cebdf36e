# restart-ends-step-at-halo

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a halo model at under 10,000 calls a second. Any host's agent is killed once, after rank 0 has written 65,536 entries, which takes seconds. No generation is lost, but `--step-at MPI_Waitall` gives status 3 for every later step of the run: "only the first 436 such calls of rank 0 were timed".
It showed in 3 of 3 runs. The control has no kill.

**Cause,** as read from the code of that commit: a successor's timer starts at position 0, finds that lapped, and stays stopped (src/agent/facts/call_timer.cpp:49). Its position and counts are in no checkpoint.

**Fix.** The timer's state and its pieces that may not be sealed go into a redo log together (`src/agent/sent_log.h`), with each piece and whenever a quarter of the ring has been read. A successor sends those again, and goes on from there.

**Cost.** A write to memory a second, and a few more at over 16,000 entries a second. A successor that finds the ring lapped, as after a long pause, still stops timing.

**Test.** `AfterARestart.StepsThatAHaloNamesGoOn` in `tests/query/agent_faults_test.cpp`.
