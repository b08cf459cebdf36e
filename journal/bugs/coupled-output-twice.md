# coupled-output-twice

Fixed. Found by a model testing b8ab7e0. 1593be0 has it too.

**How it showed.** Two components with a barrier each are coupled in every fourth step. Both write 100 ms of output in the same ten steps, so the run loses 1 s.
`top --by op` charged 2 s, and 11 generations of the usual length had the other component's output as their cause.

**Cause, as read.** A walk that crosses into the other component goes back past its own barrier's previous trigger. `RepeatedPauses` takes out only the same node's pauses.

**Since then.** In the test's run, those generations no longer have a cause: `AbsorbedDelays` takes it out. Each barrier's records are right, and so is each row of `top` as an upper bound. Their sum is not.

**Fix.** `src/query/costs/side_by_side.cpp` places each cause in time by its chain, and shares out the time in which several coupled barriers had one. Barriers are coupled if each one's paths pass through the other's nodes. Halving whatever is simultaneous
would undercharge the members of an ensemble, and a component that only sends.

**Test.** `test_delays_side_by_side_are_charged_once_if_components_are_coupled` in `tests/e2e/test_spells_and_ranges.py`.
