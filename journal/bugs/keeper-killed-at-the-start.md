# keeper-killed-at-the-start

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** The first host's keeper is killed while another host's rank is still in `MPI_Init`. The job runs well, and none of its 20 generations is saved.

**Cause.** No standby exists yet, and a rank starts its keeper only once (`src/probe/mpi/agent_link.cpp`).

**Fix.** If an agent has gone without a welcome, all ranks drop theirs and meet again, three times at most. Until then no run has been made, so nothing is left behind.

**Left.** From its welcome until it has forked the standby, which is mostly the start of its collector, a keeper is all the helpers that its host has. Its death then is [killed-helpers-end-the-recording](killed-helpers-end-the-recording.md).

**Test.** `test_a_job_is_recorded_though_a_keeper_was_killed_in_mpi_init` in `tests/e2e/test_going_on.py`.
