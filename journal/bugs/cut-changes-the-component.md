# cut-changes-the-component

Open. Found by the generated jobs of `tests/less_evidence`, in one of about 1,800. A model ran the seed again.

**How it showed.** In a coupled job an agent is cut off for some seconds. `--step-at global_sum` then gives the steps of the component of rank 3, and in the calm run those of rank 0's.

**Cause.** Not traced.

**Test.** `test_a_silent_host_leaves_named_steps_with_the_same_component` in `tests/e2e/known/test_final.py`, which is expected to fail.
