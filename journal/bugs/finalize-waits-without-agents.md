# `MPI_Finalize` waited for a rank that had left, if the agents were gone

Fixed. Found by a model reading 535f446.

**How it showed.** Under Open MPI, one rank leaves without `MPI_Finalize`, as a setting allows, after the host's helpers have been killed. The others never return from it.

**Cause.** They wait for all ranks to call it, and only an agent tells them that one never will.

**Fix.** A rank gives that wait up after the node timeout if its agent has gone, and an agent tells it to once another has been out of reach for the node timeout. The library's own last meeting then stands in.

**Cost.** A rank that is merely later than that waits 5 s in `MPI_Finalize` for those that have given up. At first they gave up after 5 s, and a model testing that showed this wait after an ordinary last output.

**Test.** `test_finalize_does_not_wait_for_a_rank_that_left_after_all_helpers_died` in `tests/e2e/test_going_on.py`. The agent's part has none.
