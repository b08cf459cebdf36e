# A rank's `exit(3)` gave status 9 under MPICH

Fixed. Found by a model testing 1593be0.

**How it showed.** In 6 of 6 jobs with the UDP transport, 4 of 6 without it, and 3 of 26 alone.

**Cause.** Hydra's proxy kills the other ranks. It ignores their statuses, but for those that it reaps while some rank's output is still
open. The agents' relays held standard error open, and gave it one more turn each.

**Fix.** Under Hydra the relay writes to the proxy's own standard error. Then 40 of 40 jobs gave 3.

**Test.** `test_nothing_of_lastins_holds_an_mpich_ranks_standard_error` in `tests/e2e/test_mpi_start_and_end.py`. The status itself is a race even alone.

**Cost.** An agent's lines go to `mpirun`'s standard error, past `-errfile-pattern` or a pipe of the rank's own.
