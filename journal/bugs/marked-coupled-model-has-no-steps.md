# marked-coupled-model-has-no-steps

Fixed. Found by a model testing f195e2d.

**How it showed.** A marked model whose rank 0 was a server, or in the smaller component, had no steps.

**Cause.** A barrier's root is an agent, so any barrier whose lowest member is on rank 0's host could be chosen. But marks rode only on the rows of those that have rank 0.

**Fix.** They ride on the rows of all that can be chosen. Of barriers of one size, one with rank 0 comes first, as it does on several hosts.

**Test.** `server marked` in `tests/e2e/test_mpi_step_communicators.py`.
