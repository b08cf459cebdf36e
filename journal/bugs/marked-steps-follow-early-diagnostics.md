# marked-steps-follow-early-diagnostics

Fixed, together with `marked-steps-chosen-from-first-batch`. Found by a model testing f195e2d.

**How it showed.** A marked model summed on its own communicator in each step, and on the world in some. Three steps in four read `dropped`.

**Cause.** The world was chosen, since it had all of the first steps, or since its first batch came before any other's. The choice was for good.

**Fix.** `SteadyBarriers` sees from the members' own marks, which come ahead of the records, which barriers skip steps. One that does is not chosen, or is left once it skips three in a short while, if another with over half as many ranks has had them all.

**Test.** `early_checks marked` and `checks marked` in `tests/e2e/test_mpi_step_communicators.py`.

**What lost.** Leaving at the first skip. A model testing the fix found that one skipped step then hid half a run from `top`, which reads one log. So up to two steps are dropped before a move.

**Left.** Once chosen, a barrier is not left for one of half its size or less, whose answers would cover few ranks. The steps that it skips read `dropped`.
