# killed-helpers-end-the-recording

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** The keeper, the agent and the standby of the first of two hosts are killed at once. The job goes on, and its later generations are never saved.

**Cause.** Only those three start each other. No rank does (`src/probe/mpi/agent_link.cpp`). See [agent-recovery.md](../agent-recovery.md).

**Designed, and not built.** The keeper could leave its socket, its redo logs and the timelines' files unread in a message to each rank, where the kernel keeps them at no cost in descriptors. The ranks' watchdogs would see the helpers go, and one would start a keeper that reads the message.
That keeper would also need all that the first learnt as the ranks met, which is only in its memory. And a job could then not be rid of lastin by killing its processes, which two tests of `tests/e2e/test_mpi_edges.py` do.

**Test.** `test_recording_goes_on_after_all_of_a_hosts_helpers_are_killed` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
