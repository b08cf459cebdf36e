# outage-moves-part-of-a-delay

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In 2 of about 390 jobs with one component, a paused or cut agent changed a cause. Half of a delay of 12 ms went to a healthy rank in a step that was then walked from its mark, and 61 ms went to another op. In 1 of 330 more, a generation got a cause after a restart that it lacks when calm.

**Cause.** Not traced.

**Mended in part.** The delay that went to a healthy rank was `outage-gives-step-later-steps-causes`, and seed 167 holds that in the gate.

**Left.** No rank is wrongly named in the other two. Both are about work that all ranks do seldom, which gets another op's name, or is a cause only after a restart. Baselines are learnt anew then, which is the likely reason.

**Test.** `test_an_agents_absence_changes_no_cause` in `tests/e2e/known/test_final.py`, which is expected to fail.
