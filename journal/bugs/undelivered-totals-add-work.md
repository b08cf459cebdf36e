# undelivered-totals-add-work

Open. Found by the generated jobs of `tests/less_evidence`, in one of about 1,800. A model ran the seed again.

**How it showed.** While the rest of some logs awaits `lastin recover`, `profile` gives a rank 2.21 s of work in steps of 3.74 s. The calm run has 1.91 s.

**Cause.** Not traced.

**Test.** `test_records_that_await_recover_add_nothing_to_a_ranks_work` in `tests/e2e/known/test_final.py`, which is expected to fail.
