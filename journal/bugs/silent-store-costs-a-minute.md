# silent-store-costs-a-minute

Fixed. Found by a model testing 535f446.

**How it showed.** Under a small `mpirun`, a silent store held `MPI_Init` for 60 s.

**Cause.** The agent hung in the store, and each rank waited 30 s for it twice. A timer signal would have started each wait anew.

**Fix.** All waits of the handshake go through one function, and an agent that was once silent for 10 s is killed. [The waits](../waits-of-the-application.md) has the design.

**Test.** `test_a_fault_at_any_call_of_the_start_or_the_end` in `tests/e2e/test_mpi_stages.py`.

**Cost.** A small job whose agent needs between 10 and 30 s to start is no longer recorded.
