# coupling-sum-becomes-the-step

Fixed as far as the calls can tell. Found by a model testing f195e2d.

**How it showed.** Two components summed on their own communicators in each step, and on the world in every fifth. That read as 40 steps for 200, with no doubt.

**Cause.** Only loops on barriers of one size were held against each other.

**Fix.** A smaller barrier's loop of more and long turns is named as the other reading. It is not taken, since a step with five sub-cycles in each component makes the same calls.

**Test.** `coupled` in `tests/e2e/test_mpi_step_communicators.py`.
