# small-common-losses-have-no-cause

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** In some steps all ranks need 0.4 ms more for each of ten ops. Those steps lose 4 ms, and have no cause. The same loss in one op has one.

**Cause.** By a reading of `src/agent/walk/walker_work.cpp`, each run is judged before they are summed, and under 0.5 ms counts as a busy host's jitter. Charging such runs had lost before: see [all-slow-ranks-blamed](all-slow-ranks-blamed.md).

**Failed attempt.** The step summed the uncharged excess of its chain's steady ops, and charged it to all ranks. But among unequal tiles one rank's losses are uncharged too, and a model testing the change saw them put on all. Such a path stays on one rank either way, so only the walk, which asks the peers, can tell. It was undone.

**Test.** `test_many_small_losses_of_all_ranks_in_one_step_have_a_cause` in `tests/e2e/known/test_steps.py`, which is expected to fail. It is simulated, since on a busy machine real ranks got a cause in about half of the jobs.
