# gain-passes-its-upper-bound

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** With seed 2113 of `bench/culprits.py`, an op that drifts on all nodes is charged 164 ms, and mending it gains 172. Seeds 2202, 2646, 2684 and 2739 pass the bound too, by under 2 ms.

**Cause.** In seeds 2113 and 2267 a node's slow spell covers part of a slice of time in which the op drifts. Its causes hold some of the drift, and `add_drift` in `src/query/costs/op_judge.cpp` gives back only
the slice's mean for each run, though the spell lay where the drift was larger. In 2202 and 2055 both nodes that run an op are slow. The rest are under the 0.02% that is left out.
[accounting.md](../accounting.md) has the rules that were tried.

**Test.** `test_mending_a_culprit_gains_no_more_than_it_cost_at_most` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
