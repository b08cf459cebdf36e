# handlers-call-hides-a-hang

Open. Found by a model testing 359bbbf8, and reproduced by another. The standard allows no MPI call in a handler.

**How it shows.** Rank 0 waits in `MPI_Recv` for rank 1, which sleeps. A signal's handler makes one `MPI_Iprobe`, and returns. After 5 s `status` shows no hang, and after 15 s one with rank 0 `running` and nobody named.

**Cause.** A call inside another ends that one in the timeline (`Thread::admits`), and `Thread::resume` does not enter it again.

**Why it is not fixed.** Nothing was built. Entering it again with its posts would give a collective or a send twice, which peers match by their keys. Entering it with none says nothing of whom it waits for.
So the timeline needs an entry that resumes a call, and each of its readers must learn that. Leaving the handler's call out would hide one that blocks there, which [is told today](rank-frozen-in-a-handler-is-not-named.md).

**Test.** `test_a_rank_whose_handler_has_called_mpi_still_waits` in `tests/e2e/known/test_hangs.py`, which is expected to fail.
