# receiver-is-charged-after-its-call

Fixed for blocking calls. Found by a model that held the history solver's clocks against all generations of 70 schedules, on four crowded cores.

**How it showed.** Three ranks pass a halo round a ring under Open MPI, with `mpi_yield_when_idle`. Rank 0 was in `MPI_Sendrecv` from 0.4 to 5.7 ms.
Its sender had begun at 0.6 ms. Its receiver, rank 1, had finished its own exchange and entered the next `MPI_Allreduce` at 1.2 ms. Rank 1 was charged with a `relay` of 4.3 ms in that collective.
Two such records were read, and 25 more have a like cause that the clocks do not bear out, among 178,454 generations. The model that fixed it found the sender charged in the same way, and more often.

**Cause.** A waiter that yields many times and then loses its core for long has one loss of many turns, so it seems only to have taken turns. `sole_pause` then named a peer that was away at one go, in whichever call that was.

**Fix.** A peer's agent says whether the peer's own end of each awaited message was a blocking call that had returned. A receive counts only if it returned after the waiter's call began, since it may else have been an earlier message's.
Such a peer no longer comes before the waiter, unless a signal stopped it: a library can hold a small message back after its call has returned.

The history solver, pinned to three cores, with a spinner beside one peer. Beside rank 0, a process yields for 1 to 7 ms and spins for 4 ms in turn.

| The spinner is beside | Charges of over 1.5 ms on that peer's later call, before | After |
| --- | --- | --- |
| The sender | 573 in 3,401 generations | 0 in 3,501 |
| The receiver | 2 in 2,901 | 0 in 2,801 |

**Tests.** `AgentWalk.APeerThatHasEndedItsExchangeDoesNotHoldUpAnothers` failed without the fix, for both peers, on one host and on three. `SolePause.IsAPeersThatHasEndedItsPartOnlyIfItWasStopped` holds who is still named.

**Not covered.** A peer whose end was nonblocking [still counts as needed](nonblocking-peer-is-charged-after-its-wait.md).

**Wrong guess.** That crowded cores alone show it. With plain spinners, or other jobs as the load, 12 of 13 runs had no such charge.
