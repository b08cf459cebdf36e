# lost-cores-hide-a-full-queues-delay

Open. It was listed with no test, since [an earlier try](../testing/older-reports.md) had too few delays. A model then reproduced it.

**How it showed.** Under MPICH a rank is late while its peer sends it 1,500 small messages. Hogs take each core for 2 ms in every 7. In each of ten jobs, 11 to 21 of about 400 delays read `unknown`, though the witness shows them to be the answer. Without hogs none of 398 did.

**Cause.** Not traced.

**Test.** `test_a_delay_behind_a_full_send_queue_is_named_where_ranks_lose_their_cores` in `tests/e2e/known/test_ops.py`, which is expected to fail.
