# restart-forgets-open-marks

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one agent is killed late in a marked step that lasts about 10 s, with a solver at 3,000 generations a second. So it is just the slow steps that go. Step 10 reads `dropped`. Step 20, the last, reads "pending: the run ended before it" in a run that reads `ended`, and `profile --job` counts it as "after the last step".
It showed in 3 of 3 runs. The control has no kill.

**Cause,** as read from the code of that commit: a checkpoint holds only how far the ring of marks was read, and not the marks whose steps are still open (src/agent/facts/rank_marks.cpp:286-302). A successor goes back about 5 s (src/agent/reduce/checkpoint.cpp:72), and so starts after the open step's mark, though the ring still has it.

**Fix.** A checkpoint holds each rank's steps that have not been reported, with the generations entered in them so far.

**Cost.** About 100 bytes for each open step and communicator in a checkpoint.

**Test.** `AfterARestart.ALongMarkedStepThatWasOpenIsSaved` in `tests/query/agent_faults_test.cpp`.
