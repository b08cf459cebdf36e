# unlike-collectives-read-as-one

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one rank takes an error path into `MPI_Barrier` while the others are in `MPI_Allreduce` on the same communicator. Likewise if it skips `MPI_File_write_at_all` and goes on to `MPI_File_close`.
The verdict on this deadlock is "no rank missing from another's call", with `cycle`, `held_up_by` and `waiting` empty, which points at the network. That is all that the summary line tells; only the stacks below it differ. The generation that never completed is saved too.
Repeated 3 of 3 on Open MPI 4, and both forms by hand on Open MPI 4 and MPICH 4.

**Cause,** as read from the code of that commit: a collective's key holds only its communicator and count (src/probe/mpi/thread.h, `number`), and src/agent/missing/rank_waits.cpp:156 makes one wait of equal keys, whatever the call.

**Fix.** The reader has each rank's call in the saved hang. Ranks that are equally far on a communicator, but in unlike calls, wait for each other. Putting the call into the wait's key was rejected: a call whose name is not known would then differ from all others, and stored hangs would not gain.

**Test.** `WaitGraph.RanksInUnlikeCollectivesWaitForEachOther`.
