# receiver-is-charged-after-its-call

Open: a fix was undone. Found by a model that held the history solver's clocks against all generations of 70 schedules, on four crowded cores.

**How it showed.** Three ranks pass a halo round a ring under Open MPI, with `mpi_yield_when_idle`. Rank 0 was in `MPI_Sendrecv` from 0.4 to 5.7 ms.
Its sender had begun at 0.6 ms. Its receiver, rank 1, had finished its own exchange and entered the next `MPI_Allreduce` at 1.2 ms. Rank 1 was charged with a `relay` of 4.3 ms in that collective.
Two such records were read, and 25 more have a like cause that the clocks do not bear out, among 178,454 generations. The model that tried a fix found the sender charged in the same way, and more often.

**Cause.** A waiter that yields many times and then loses its core for long has one loss of many turns, so it seems only to have taken turns. `sole_pause` then named a peer that was away at one go, in whichever call that was.

**The fix that was undone** (07055af4). A peer's agent says whether the peer's own end of each awaited message was a blocking call that had returned. A receive counts only if it returned after the waiter's call began, since it may else have been an earlier message's.
Such a peer no longer comes before the waiter, unless a signal stopped it: a library can hold a small message back after its call has returned.

The history solver, pinned to three cores, with a spinner beside one peer. Beside rank 0, a process yields for 1 to 7 ms and spins for 4 ms in turn.

| The spinner is beside | Charges of over 1.5 ms on that peer's later call, before | After |
| --- | --- | --- |
| The sender | 573 in 3,401 generations | 0 in 3,501 |
| The receiver | 2 in 2,901 | 0 in 2,801 |

**Why it was undone.** A third model sent 500 kB by `MPI_Isend` or `MPI_Bsend`, then 8 bytes by `MPI_Send` with the same tag, and took the sender's core for 80 ms. The fix looked only at the latest matching post, and so named the waiter in 110 of 110 delays.
Without it the sender was named in 89 of 90. That is worse than a few milliseconds in one generation of 6,000.

**What a fix needs.** To know that no earlier matching post is still open. A brief wait does not record what it ended, so that takes more entries in the probe's briefest calls. For the same reason the undone fix left peers of nonblocking exchanges charged.

**Test.** `OpenCauseBugs.APeerOfANonblockingExchange`, judged in `tests/e2e/known/test_simulated_causes.py`, which is expected to fail. 07055af4 has the blocking case.

**Wrong guess.** That crowded cores alone show it. With plain spinners, or other jobs as the load, 12 of 13 runs had no such charge.
