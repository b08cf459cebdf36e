# receiver-is-charged-after-its-call

Open, with no test. Found by a model that held the history solver's clocks against all generations of 70 schedules, on four crowded cores.

**How it showed.** Three ranks pass a halo round a ring under Open MPI, with `mpi_yield_when_idle`. Rank 0 was in `MPI_Sendrecv` from 0.4 to 5.7 ms.
Its sender had begun at 0.6 ms. Its receiver, rank 1, had finished its own exchange and entered the next `MPI_Allreduce` at 1.2 ms. Rank 1 was charged with a `relay` of 4.3 ms in that collective.
Two such records were read, and 25 more have a like cause that the clocks do not bear out, among 178,454 generations.

**Cause.** Probably `sole_pause`: where the waiter only takes turns on its core, a peer that is away is named "in whichever call that is", even one whose receive is over. That was not tested.

**Not fixed.** A peer that is away in another call can truly hold up a send, and telling the two apart needs to know that the matching receive has ended. No attempt was made.
It is too rare for a test on real processes, and no simulated case was built.
