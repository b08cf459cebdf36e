# A hung part's barrier read `running`, and a healthy one's `stalled`

Fixed. Found by a model testing 44e8e77.

**How it showed.** Two parts shared a host, and one hung. Both barriers had the state of the part with the host's lowest rank.

**Cause.** `status` asked whether the barrier's root goes on. Under MPI that is an agent, whose number need be no member's.

**Fix.** A barrier reads `stalled` unless all its members go on.

**Test.** `test_only_the_barriers_of_a_hung_part_read_stalled` in `tests/e2e/test_mpi_hangs.py`.
