# output-blames-a-rank-where-all-components-meet

Open. Found by a model while it fixed [components-output-loop-blames-a-rank](components-output-loop-blames-a-rank.md). It was there before that fix.

**How it showed.** Three components of three ranks exchange messages at each coupling, and then meet in a barrier of the world. All ranks of one write output for 130 ms. Its own communicator's generations put that on all, but the other two's put 120 ms on one of its ranks, in 9 of 9 outputs on real processes.

**Cause.** `Meetings::component` is the world for such ranks, so the writer is held against the third model's ranks too.

**Not tried.** Any group that the writer meets without the waiting ranks could stand for its component. But a host's communicator is such a group too, and a slow host would then read as all ranks.

**Test.** `test_a_wait_for_a_whole_components_output_is_put_on_no_rank` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
