# Work between close polls reads as a deadlock in the first steps

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** Two ranks work for seconds, and poll every 10 us to keep messages moving. `status` says that they wait for each other. From the third such step on it does not.

**Cause.** Under 20 us between polls counts as the loop's own backing off, and there is no usual length yet.

**Why it is not fixed.** A real deadlock whose loop spins for 10 us between polls makes the same calls at the same times. Counting such gaps as work would hide that one for good, where this answer is taken back when the job goes on.

**Test.** `test_a_first_step_that_works_between_close_polls_is_no_deadlock` in `tests/e2e/known/test_probe.py`.
