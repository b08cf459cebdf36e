# two-spells-of-all-read-always-slow

Open. Found by a model testing 0.4.0.

**How it showed.** An op is slow on all ranks in two spells of 100 steps of 1,200. `top --by op` says `always`, in about 700 steps. Its `lost_ns` is right.

**Cause.** As a guess, `spells_of_causes` in `src/query/commands/top/top_costs.cpp` finds no spells for causes of all ranks, since the path's `caused_ns` leaves those out.

**Not tried,** for lack of time.

**Test.** `test_two_spells_of_all_ranks_are_recurring` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
