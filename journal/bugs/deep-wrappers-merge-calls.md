# deep-wrappers-merge-calls

Open. Found by a model testing f195e2d.

**How it shows.** The executable calls MPI through five wrappers of its own. A step's check and its solver's sums are then one call, so there are 800 steps for 200, with a doubt shown, and `--step-at` cannot part them.

**Cause.** A call is known by its five innermost frames, unless those are a shared library's.

**Tried.** With eight frames the find had its 200 steps. That only moves the limit, takes each call's check past one cache line, and renames the calls and splits the ops of every deeper program,
so it was left out. A fix would go further out only where the inner frames have been seen with several callers, which needs all ranks to agree on that.

**Test.** `test_calls_through_five_wrappers_are_told_apart` in `tests/e2e/known/test_mpi_answers.py`.
