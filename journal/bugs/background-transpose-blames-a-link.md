# background-transpose-blames-a-link

Open. It is what the fix of [background-reduce-blames-a-link](background-reduce-blames-a-link.md) left. A model then reproduced it.

**How it showed.** Three hosts have 1 Gbit/s each. Every 20 steps their ranks begin an `MPI_Ialltoallv` of 16 MB a pair, and go on exchanging halos. In 11 of 12 jobs `top --by link` put 0.6 to 3.2 s on slow links. With `MPI_Ialltoall` it put none, in three jobs.

**Cause,** as read from the code: the probe knows no size for a collective that takes an array of counts (`src/probe/mpi/calls.def`), and one of unknown size does not count as sharing the host's interface.

**Test.** `test_halos_that_queue_behind_a_transpose_make_no_link_slow` in `tests/e2e/known/test_links.py`, which is expected to fail.
