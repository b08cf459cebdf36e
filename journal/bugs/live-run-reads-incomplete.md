# A live MPI run read `incomplete`

Fixed. Found by a model testing 535f446.

**How it showed.** One collector was cut off from rank 0's host while the agents were replaced. From then on the run read `incomplete`, and followers ended.

**Cause.** That collector saw the root's old agent close its connection, and never met the new one.

**Fix.** [The launcher is connected too](delete-takes-live-mpi-run.md). As it may be on the same host, peers also tell each other which runs they have a connection of, and a collector forgets an end that a peer has seen the run outlive.

**Test.** `Daemon.OneThatARunCannotReachDoesNotCallItAbandoned`.

**Cost.** A killed run reads `incomplete` up to a second later, or some seconds if a collector is frozen.

**On the way.** At first a peer's answer had to come in the 1.5 s before the verdict, which a stall could defeat. The verdict now waits for each peer's answer or failure.
