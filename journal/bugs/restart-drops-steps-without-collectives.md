# restart-drops-steps-without-collectives

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Two hosts take 100 marked steps a second that only exchange messages. Three kills of an agent cost 66 of 494 steps. With a sum in each step they cost none.

**Cause.** Such a step is walked once, and a successor does not read its marks again (`src/agent/facts/mark_recorder.cpp`).

**Test.** `test_an_agents_death_costs_no_step_that_only_sends_messages` in `tests/e2e/known/test_lost_records.py`, which is expected to fail.
