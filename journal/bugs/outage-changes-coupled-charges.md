# outage-changes-coupled-charges

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In about a third of the generated coupled jobs, a delay that one component waited for is split among other ops or ranks after an agent's pause, cut or restart. `top` and `profile` of a component can then charge what the calm run does not: 0.5 s to the other component's rank, and 11.5 s of path to an op that had 2.0 s. Once in 55 such jobs each, dropped generations and an undelivered log did likewise.

**Cause.** There were four.

- The guess of a component's steps went by facts that an outage had held up, which changed its `top` and `profile`. That was `early-outage-picks-wrong-loop`, and is fixed.
- A marked step lost a cause that lay in another component before its generation began, and the wait was put on all ranks. That is fixed in `lies_outside` (`src/steps/step_builder.cpp`).
- Mostly the calm run is the wrong one. The generation after a coupling has no baseline until its twentieth run, and only a walk that knows of a delay goes back into the other component. After an outage many rows come at once, so the baseline is there sooner.
- If the totals break off before the generations, their few seconds are scaled up into a standing excess. This is inferred from seed 116.

**Test.** `test_a_fault_changes_no_charge_in_a_coupled_job` in `tests/e2e/known/test_final.py`, which is expected to fail.
