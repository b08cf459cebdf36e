# nonblocking-peer-is-charged-after-its-wait

Open. Found in the simulator by the model that fixed [receiver-is-charged-after-its-call](receiver-is-charged-after-its-call.md), of which it is the rest. It was not tried on real processes.

**How it shows.** Rank 0 yields its core in `MPI_Waitall`, and takes 5 ms to get it back. Rank 1 has ended its own `MPI_Waitall`, and loses its core in the next `MPI_Allreduce`. Rank 1 is charged.

**Cause.** A peer that is away in another call can truly hold up a message that it has only posted. A brief wait does not record what it ended, so the agent cannot tell that from a message that is over.

**Not fixed.** No attempt was made: it needs more entries in the probe's briefest calls.

**Test.** `OpenCauseBugs.APeerOfANonblockingExchange`, judged in `tests/e2e/known/test_simulated_causes.py`.
