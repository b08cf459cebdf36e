# outage-adds-a-cause

Open. Found by the generated jobs of `tests/less_evidence`, in 4 of about 1,700.

**How it showed.** All ranks lost 210 ms in an op that seldom runs. After an agent's pause or restart the generation has that cause, and in the calm run it has none. The cause is right.

**Cause.** The op has no baseline yet in the calm run, and no rank stands out. After an outage the agent learns from runs that came later.

**Test.** `test_an_agents_absence_adds_no_cause` in `tests/e2e/known/test_final.py`, which is expected to fail.
