# restart-ends-step-at-halo

Open. Found by a model testing 535f446.

**How it showed.** Its trigger: a halo model at under 10,000 calls a second. Any host's agent is killed once, after rank 0 has written 65,536 entries, which takes seconds. No generation is lost, but `--step-at MPI_Waitall` gives status 3 for every later step of the run: "only the first 436 such calls of rank 0 were timed".
It showed in 3 of 3 runs. The control has no kill.

**Cause,** as read from the code of that commit: a successor's timer starts at position 0, finds that lapped, and stays stopped (src/agent/facts/call_timer.cpp:49). Its position and counts are in no checkpoint.

**Test.** `test_steps_named_by_a_halo_go_on_after_a_restart` in `tests/e2e/known/test_outages.py`, which is expected to fail.
