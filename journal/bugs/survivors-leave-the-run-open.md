# A fault-tolerant job that hung as it ended still read `running`

Fixed. Found by a run of the gate. The code was the same in 0.2.0.

**How it showed.** Under Open MPI 5 with ULFM, a rank died and the others called `MPI_Finalize`. In 3 of 56 such jobs on busy cores, the run never ended.

**Cause.** After a death there is no last meeting, and a rank then ended its recording only once the library had returned. Stacks showed the survivors in the library's own wait, in `ompi_mpi_finalize`.

**Fix.** A rank that knows of a death ends its recording in the probe's callback. None of 1,552 jobs on crowded cores then stayed open.

**Left.** Nothing now holds a host's agent back while survivors on other hosts still work. By the code, what they do over 6 s later is not recorded. That was not run.

**Test.** The `hung` case of `test_a_ranks_death_brings_no_errors_from_lastins_calls` in `tests/e2e/test_mpi_neighbours.py`, under `make test-mpi`.
