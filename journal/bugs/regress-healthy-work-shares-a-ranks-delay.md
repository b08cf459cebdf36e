# regress-healthy-work-shares-a-ranks-delay

Fixed. Found by a model testing the fixes after 535f446. No release had it.

**How it showed.** Six fields each have 2 ms of work and a halo that loops over its sides, and one has fewer sides. A rank's delay of 3 ms elsewhere read as 1.8 ms of its own and 1.2 ms of all ranks in that loop.

**Cause.** In a slow generation, `regular_part_ns` took a long run that came sooner than the median period for a delay, though it came there in every generation.

**Fix.** A run is out of turn only if the three generations before are known not to have had that period twice.

**Cost.** Such a run reads back up to 12,288 entries. A delay of all ranks that falls at a period which the loop has anyway, or in a loop too dense to read that far, counts as regular up to the length of a regular run.

**Test.** `AnExchangeWithFewerSidesTakesNoShareOfARanksDelay` in `tests/agent/step_shapes_test.cpp`.
