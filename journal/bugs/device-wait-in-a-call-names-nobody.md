# device-wait-in-a-call-names-nobody

Open. Found by a model that read public reports.

**How it showed.** A rank enters `MPI_Sendrecv` on time, and spins in it for 80 ms until its buffer is ready, as a GPU-aware library does. At most 1 of 10 such delays were put on it. The rest read `unknown` on its receiver.

**Cause.** A wait is released by the peer's entry into its call. The rest is explained only by time off the core.

**Considered, and not built.** Following the receiver to a sender that is stuck too is right only for an eager message. With a large one, both ends are stuck alike whichever device is late, and a healthy rank would be named half the time. It takes the ranks that each of the two is stuck with, or a stack sample inside the call.

**Test.** None yet. The simulator's ranks cannot spin in a call.
