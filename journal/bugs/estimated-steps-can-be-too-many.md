# estimated-steps-can-be-too-many

Open. Found by the generated jobs of `tests/less_evidence`, in about one of 800.

**How it showed.** A solver of varying length makes the only collective, and some seconds of generations were dropped. The last steps had numbers that the model never reached. Each says that its number is an estimate.

**Cause.** Only the long work between solves tells such steps apart, so no count of calls tells how many were dropped. They are estimated from the generations in a step so far.

**Test.** `test_steps_after_dropped_ones_keep_their_numbers` in `tests/e2e/known/test_final.py`, which is expected to fail.
