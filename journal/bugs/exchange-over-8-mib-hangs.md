# An exchange of over 8 MiB hung

Fixed. Found by a model testing 535f446.

**How it showed.** Two nodes each sent 15 MiB from one op, and asked for the other's in the next. Both slept for good.

**Cause.** Only the second stage of holding back gave way at a standstill. The first, at 8 MiB or 4,096 generations, never did.

**Fix.** Both stages are `Brakes`. Each has its own patience and doubles its own limit, or a receiver that is only slow would raise the second through the first.

**Cost.** Such a program stands still for two seconds for each doubling, once. A receiver that is 30 s late now doubles the first limit too.

**Test.** `AnExchangeOverTheFirstLimitGoesThroughAndThenIsNotHeldAgain` and `AnOpThatArrivesFarAheadIsDoneIfTheBarrierWaitsForThat` in `tests/sim/flow_test.cpp`.
