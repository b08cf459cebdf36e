# hung-part-reads-running

Open. Found by a model testing the fixes after 535f446.

**How it showed.** One of two parts on a host hung. If it had rank 0, the other part's barrier read `stalled` while its generations rose. Otherwise its own read `running`, if it hung in a halo.

**Cause.** `status_rows` (`src/query/barrier_status.cpp`) asks whether the barrier's root goes on. That is an agent, named by its host's lowest rank, which need be no member.

**Test.** `test_the_barrier_of_a_part_that_goes_on_is_not_stalled` in `tests/e2e/known/test_hung_parts.py`, which is expected to fail.
