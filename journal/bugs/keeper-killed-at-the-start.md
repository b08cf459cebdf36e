# keeper-killed-at-the-start

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** The first host's keeper is killed while another host's rank is still in `MPI_Init`. The job runs well, and none of its 20 generations is saved.

**Cause.** No standby exists yet, and a rank starts its keeper only once (`src/probe/mpi/agent_link.cpp`).

**Test.** `test_a_job_is_recorded_though_a_keeper_was_killed_in_mpi_init` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
