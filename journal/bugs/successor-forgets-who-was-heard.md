# A run's note said that no word came of the rank that it named

Fixed. Found by a model that was measuring [slurm-crash-names-no-rank](slurm-crash-names-no-rank.md) under Slurm 22.05.

**How it showed.** In one of seven jobs with a killed rank, the note read "no word came of ranks 0-1; of the ranks heard from, rank 1 was the first to end".

**Cause.** Slurm kills a step's processes one after another, so a keeper can start one more agent. That inherited the early ends, but not which agents had confirmed them, and wrote its sentence over the right one (`src/agent/agent.cpp`).

**Fix.** Both are in one redo log.

**Test.** `test_an_agent_that_is_killed_as_its_step_ends_forgets_no_word_of_other_hosts` in `tests/e2e/test_batch_ends.py`.
