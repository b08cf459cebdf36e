# Two inter-communicators got one id

Fixed. Found by a model testing this round's fixes. 1593be0 has it too.

**How it showed.** With {0,1} joined to {2}, and {0,3} to {4}, the agent stopped, and the rest of the run was lost.

**Cause.** The id came from the sum of both groups' hashes, and that hash is nearly linear in the last rank.

**Fix.** The two are hashed in order. No other id in the probe is a sum of hashes.

**Test.** `test_inter_communicators_are_told_apart_however_they_are_made` in `tests/e2e/test_mpi_matching.py`.
