# restart-blurs-who-ended-first

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, an agent is killed, its rank 2 ends 0.1 s later, and rank 0 a second after that. The run says that they ended too close together to tell which was first.

**Cause.** The successor dates the end before it has a clock, and never again (`src/agent/agent.cpp`).

**Test.** `test_a_rank_that_ends_a_second_before_another_is_the_first_after_a_restart` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
