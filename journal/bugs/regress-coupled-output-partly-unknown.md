# regress-coupled-output-partly-unknown

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** An atmosphere writes output two of its steps before a coupling, and the ocean waits 21 ms. The output is named for 17 ms, and the other 4 ms read as a wait of unknown cause on an ocean rank. Output just before the coupling is named in full.

**Cause.** `SeldomWork::charge_ops` in `src/agent/walk/seldom_work.cpp` takes the usual work of the ocean's op after the coupling off the seldom work. That op had made up for the atmosphere's usual steps after the output, which now go to `insert_unknown_cause`. Without the subtraction, nothing is unknown in the test.

The subtraction is right ([waiting-components-ranks-read-always-slow](waiting-components-ranks-read-always-slow.md)). It had hidden that the output began before the ocean's generation did, and that only its part inside was charged.

**Fix,** by a model. Another component's seldom work is charged with its part before the generation too. That time comes from the regular ops that it put off, and is no more than those took.

**Left.** [early-coupled-output-is-not-named](early-coupled-output-is-not-named.md).

**Test.** `CoupledOutput.IsAllOfTheWaitThatItCauses` in `tests/agent/healthy_ops_test.cpp`.
