# outage-adds-a-cause

Open. Found by the generated jobs of `tests/less_evidence`, in about one of 300.

**How it showed.** All ranks lost 210 ms in an op that seldom runs. After an agent's pause or restart the generation has that cause, and in the calm run it has none. The cause is right.

**Cause.** The op has no baseline yet in the calm run, and no rank stands out. After an outage the agent learns from runs that came later.
Also, where a solver makes the only collective, the first step after a restart can have its usual work as a cause of one generation, as a run's second step can (seed 5000784). No such generation has been seen before.

**Test.** `test_an_agents_absence_adds_no_cause` in `tests/e2e/known/test_final.py`, which is expected to fail.
