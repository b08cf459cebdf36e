# outage-changes-coupled-charges

Fixed. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In about a third of the generated coupled jobs, a delay that one component waited for is split among other ops or ranks after an agent's pause, cut or restart. `top` and `profile` of a component can then charge what the calm run does not: 0.5 s to the other component's rank, and 11.5 s of path to an op that had 2.0 s. Once in 55 such jobs each, dropped generations and an undelivered log did likewise.

**Cause.** There were six.

- The guess of a component's steps went by facts that an outage had held up, which changed its `top` and `profile`. That was `early-outage-picks-wrong-loop`, and is fixed.
- A marked step lost a cause that lay in another component before its generation began, and the wait was put on all ranks. That is fixed in `lies_outside` (`src/steps/step_builder.cpp`).
- Mostly the calm run is the wrong one. The generation after a coupling has no baseline until its twentieth run, and only a walk that knows of a delay goes back into the other component. After an outage many rows come at once, so the baseline is there sooner.
- If all ranks' totals broke off before the generations, their few seconds were scaled up to the whole run. One early delay became a rank's surplus of work. The first guess, a standing excess from `op_judge.cpp`, was wrong.
- A step gave its unexplained time to any op that outlasted the usual step, if only by jitter. So a wait in a call, or for another component, went to the step's own usual work.
- A walk into another component that got no answer from a host said nothing, and the step then named that component's usual ops.

**Fix of the third.** While a place has no baseline, a walk that ends in another component always goes back into it. It may charge as much as the path spent there.
An earlier fix took the place's second shortest run for its usual time. That missed the first two runs, and undercharged wherever most runs so far held a delay. The median did worse.

**Fix of the others.** Totals that lack over two windows of the period give no gains and no surplus. The step's own ops cannot have what its path waited in calls or spent in another component. A walk that went unanswered gives `unknown`.

**Cost.** A second walk in up to 20 generations of each place that waits for another component. It also caused [regress-early-walk-recharges-old-delays](regress-early-walk-recharges-old-delays.md).

**Test.** `TheFirstCouplings` in `tests/query/agent_faults_test.cpp`, `AWaitWithNoKnownCauseIsNotPutOnTheUsualWork` in `tests/steps/step_judge_test.cpp`, and seeds 116, 124, 260, 3000084, 3000836 and 4000628 of `less_evidence`.
