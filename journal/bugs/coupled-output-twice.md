# coupled-output-twice

Open. Found by a model testing b8ab7e0. 1593be0 has it too.

**How it showed.** Two components with a barrier each are coupled in every fourth step. Both write 100 ms of output in the same ten steps, so the run loses 1 s.
`top --by op` charged 2 s, and 11 generations of the usual length had the other component's output as their cause.

**Cause, as read.** A walk that crosses into the other component goes back past its own barrier's previous trigger. `RepeatedPauses` takes out only the same node's pauses.

**Since then.** In the test's run, those generations no longer have a cause: `AbsorbedDelays` takes it out. Each barrier's records are right, and so is each row of `top` as an upper bound. Their sum is not.

**Weighed and not built.** Sharing the time between the two rows needs to know that mending one alone gains nothing, and no record has the slack at the coupling. Halving whatever is simultaneous
would undercharge the members of an ensemble, and a component that only sends.

**Test.** `test_a_delay_that_coupled_components_have_side_by_side_is_charged_once` in `tests/e2e/known/test_runtime.py`.
