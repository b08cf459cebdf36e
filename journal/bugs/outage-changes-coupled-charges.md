# outage-changes-coupled-charges

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In about a third of the generated coupled jobs, a delay that one component waited for is split among other ops or ranks after an agent's pause, cut or restart. `top` and `profile` of a component can then charge what the calm run does not: 0.5 s to the other component's rank, and 11.5 s of path to an op that had 2.0 s. Once in 55 such jobs each, dropped generations and an undelivered log did likewise.

**Cause.** Not traced. The steps' numbers and times stay right.

**Test.** `test_a_fault_changes_no_charge_in_a_coupled_job` in `tests/e2e/known/test_final.py`, which is expected to fail.
