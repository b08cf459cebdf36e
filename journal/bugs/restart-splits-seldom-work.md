# restart-splits-seldom-work

Open. Found by the generated jobs of `tests/less_evidence`, in one of about 1,800. A model ran the seed again.

**How it showed.** After an agent's restart, `top` and `profile` give one op 1.39 s of a run of 13.4, and 0.15 s in the calm run. A step's 92 ms that read "and others (seldom run)" in the calm run are there two causes, of 73 and 19 ms, each with an op's own name.

**Cause.** Not traced.

**Test.** `test_a_restart_leaves_an_op_its_cost` in `tests/e2e/known/test_final.py`, which is expected to fail.
