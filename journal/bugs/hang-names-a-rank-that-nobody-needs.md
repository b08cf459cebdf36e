# hang-names-a-rank-that-nobody-needs

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Rank 0 waits in `MPI_Waitall` for ranks 1 and 2. Rank 1 never sends. Rank 2 has sent, and is in a long output. The job reads held up by both.

**Cause.** Each peer of the call counts as awaited (`src/agent/missing/rank_waits.cpp`).

**Thought through, and not built.** Each way could clear the real culprit, which is worse than naming one rank more.

| Way | Why not |
| --- | --- |
| Ask the library which requests are complete | The rank's thread is inside it, and no other may touch those requests. |
| Make `MPI_Waitall` of many `MPI_Waitsome` | It changes the program's calls and costs every exchange, and `MPI_Sendrecv` has no requests. |
| Clear a peer whose latest send is newer than the waiter's previous wait | Brief waits do not record what they completed, so a receive that was posted a step ahead would be taken for served. |
| Count each pair's messages | It costs every call. And a send that has returned may still lie in the sender's queue, which moves only when that rank next calls MPI. |

**Test.** `test_a_rank_whose_message_has_come_holds_up_no_job` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
