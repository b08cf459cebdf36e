# outage-changes-coupled-charges

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In about a third of the generated coupled jobs, a delay that one component waited for is split among other ops or ranks after an agent's pause, cut or restart. `top` and `profile` of a component can then charge what the calm run does not: 0.5 s to the other component's rank, and 11.5 s of path to an op that had 2.0 s. Once in 55 such jobs each, dropped generations and an undelivered log did likewise.

**Cause.** There were four.

- The guess of a component's steps went by facts that an outage had held up, which changed its `top` and `profile`. That was `early-outage-picks-wrong-loop`, and is fixed.
- A marked step lost a cause that lay in another component before its generation began, and the wait was put on all ranks. That is fixed in `lies_outside` (`src/steps/step_builder.cpp`).
- Mostly the calm run is the wrong one. The generation after a coupling has no baseline until its twentieth run, and only a walk that knows of a delay goes back into the other component. After an outage many rows come at once, so the baseline is there sooner.
- If the totals break off before the generations, their few seconds are scaled up into a standing excess. This is inferred from seed 116.

**Fix of the third.** Until a component's place has a baseline, its second shortest run stands for the usual time, so that the walk goes back.
That alone charged a model of one rank 33 ms too much, since `end_work` takes a slow generation for a sign that an op without peers seldom runs. The median missed delays where most couplings had one.
With a flag in `Walk::Origin` that keeps `end_work` from that, the readers' tests passed, and the four seeds that had broken held (12, 28, 124 and 260, which the gate runs). Of 31 new coupled jobs none broke, against 13 without this and the second fix.
A delay in a place's first two runs is still missed. The fourth cause is open.

**Test.** `test_a_fault_changes_no_charge_in_a_coupled_job` in `tests/e2e/known/test_final.py`, which is expected to fail.
