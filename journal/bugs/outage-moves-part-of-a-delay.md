# outage-moves-part-of-a-delay

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In 2 of about 390 jobs with one component, a paused or cut agent changed a cause. Half of a delay of 12 ms went to a healthy rank in a step that was then walked from its mark, and 61 ms went to another op. In 1 of 330 more, a generation got a cause after a restart that it lacks when calm.

**Cause.** Not traced.

**Test.** `test_an_agents_absence_changes_no_cause` in `tests/e2e/known/test_final.py`, which is expected to fail.
