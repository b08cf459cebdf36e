# pause-charges-namesake-ops

Open. Found by the generated jobs of `tests/less_evidence`, in 4 of about 3,500.

**How it showed.** After an agent's pause, `top` charged a healthy rank on that host 0.23 s of a run of 5 s, or an op twice its cost. In the cases that were read, long and short ops had one name, since all made their calls through one library routine.

**Cause,** as inferred: the paused host's totals come as one long window, which has another mix of those ops than its peers' windows in the same slice. Its mean run then differs from theirs.

**Test.** `test_a_pause_charges_no_healthy_rank` in `tests/e2e/known/test_final.py`, which is expected to fail.
