# range-holds-hidden-work-outside-it

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** In the simulator, a node off the critical path needs 9 ms in steps 0 to 49, and then 1. `profile --by node` gives it 200 ms in steps 50 to 89, for 40.

**Cause.** Totals come in windows, and what no cause places counts in proportion (`src/query/costs/range_times.cpp`). It is what [range-holds-delays-outside-it](range-holds-delays-outside-it.md) left.

**Why no reader can mend it.** No chain passes that node, and its window has only a sum and a count. The same 50 slow runs anywhere else in that second give the same store.
Guessing a place from the next window's mean would be wrong as often. Nodes would have to end a window when an op's time changes, which was not built.

**Test.** `test_a_nodes_work_in_a_range_holds_no_hidden_delay_from_before_it` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
