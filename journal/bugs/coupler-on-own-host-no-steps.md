# coupler-on-own-host-no-steps

Fixed.

**How it showed.** With a coupler alone on rank 0's host, no loop was found.

**Cause.** Only that host's agent looked for one, among its own barriers.

**Fix.** Readers look among all barriers: [steps-from-facts](../steps-from-facts.md).

**Test.** `server udp` in `tests/e2e/test_mpi_step_communicators.py`.
