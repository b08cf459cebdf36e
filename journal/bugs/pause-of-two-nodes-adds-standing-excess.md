# pause-of-two-nodes-adds-standing-excess

Open. Found by a model's generated runs: 6 of 100 new seeds of `GeneratedCharges.PausesAndCutsUnderAnyBarriers` failed, and the two that were read were of this kind.

**How it showed.** Two nodes of four are paused together for 1.07 s, in a pipeline of 2.3 s with three output barriers. `top --by op` charges 1.37 s, of which 0.31 s as standing excess. 535f446 charged 2.13 s.
With `step` alone it is 1.10 s, where 535f446 had a right 1.06. Which fix added those 35 ms was not traced.

**Cause.** Probably, only the node on the path has a cause. The other's pause stays in its totals, and passes for its usual time.

**Test.** `test_a_pause_of_two_nodes_is_charged_once` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
