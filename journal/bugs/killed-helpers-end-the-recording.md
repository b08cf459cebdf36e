# killed-helpers-end-the-recording

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** The keeper, the agent and the standby of the first of two hosts are killed at once. The job goes on, and its later generations are never saved.

**Cause.** Only those three started each other.

**Mended in part.** [The ranks now start them again](../ranks-restart-helpers.md), and nothing is lost. That also covers a keeper that is killed before it has a standby.
Three tests in `tests/e2e/test_going_on.py` hold it, from `test_ranks_bring_back_helpers_that_are_killed_at_once` on.
Two tests of `tests/e2e/test_mpi_edges.py` check what is said when helpers are lost for good. They now remove `lastin-agent` before the kill.

**Left.** One of the host's ranks has ended before the helpers are back, and the others go on. Its timeline is then gone. One rank could hold them all, but that takes as many of its descriptors as the host has ranks.
Nor can ranks bring back a keeper that is killed inside `MPI_Init`, between the agents' meeting and the handing over of its files.

**An attempt that was not kept: a socket holds ended ranks' timelines.** A model built it as a prototype of about 60 lines. Every rank held one more descriptor, of a datagram socket that was connected to itself.
When a rank ended early, the agent sent its timeline there, and for the lowest also the helpers' files. A new keeper read them back. The test below passed three times of three. Against that:

- The keeper had to keep every timeline's file open. A healthy job of 32 ranks under a hard `ulimit -n` of 96, which is recorded whole today, then lost all its generations. A full host needs about a descriptor more for each rank.
- It covers only ranks that end while an agent runs. In a job whose helpers were killed shortly before two ranks ended, 15 of 440 generations were saved.
- An ended rank's program can no longer be read. The prototype gave it a survivor's, which would misname the ops of a coupled model. That was not run.

So it cost jobs with no fault, for a part of a case that takes four deaths. It was undone.

**Test.** `test_recording_goes_on_if_all_helpers_are_killed_after_a_rank_has_ended` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
