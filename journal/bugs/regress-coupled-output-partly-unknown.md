# regress-coupled-output-partly-unknown

Open. Found by a model testing the fixes after 535f446.

**How it showed.** An atmosphere writes output two of its steps before a coupling, and the ocean waits 21 ms. The output is named for 17 ms, and the other 4 ms read as a wait of unknown cause on an ocean rank. Output just before the coupling is named in full.

**Cause.** `SeldomWork::charge_ops` in `src/agent/walk/seldom_work.cpp` takes the usual work of the ocean's op after the coupling off the seldom work. That op had made up for the atmosphere's usual steps after the output, which now go to `insert_unknown_cause`. Without the subtraction, nothing is unknown in the test.

**Why it stays.** The subtraction is the fix of [waiting-components-ranks-read-always-slow](waiting-components-ranks-read-always-slow.md), which charged healthy ranks 7 to 10% of a run.

**Test.** `test_no_part_of_a_wait_for_another_components_output_is_unknown` in `tests/e2e/known/test_simulated_figures.py`, which is expected to fail.
