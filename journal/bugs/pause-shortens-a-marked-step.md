# pause-shortens-a-marked-step

Open. Found by the generated jobs of `tests/less_evidence`, at seed 2000152.

**How it showed.** After a pause of an agent, marked step 116 reads 81 ms. In the calm run it takes 333 ms.

**Cause.** Not traced.

**Test.** `test_a_pause_changes_no_steps_length` in `tests/e2e/known/test_final.py`, which is expected to fail.
