# ops-steps-count-one-chain

Fixed. Found by a model using lastin on FESOM2 and OpenFOAM.

**How it showed.** From Compare, an op's steps had 444 ms of its 769, in the wrong order. For seldom work the page said that no step stood out, above a table that named two.

**Cause.** The list summed the links of each step's record, which keeps the chain of one generation. A cause that stands for seldom ops may have a name that no link has.

**Fix.** The list sums over all of a step's generations, and takes such a cause's time. Time that no chain lists is shared out as the path's windows have it. The fallback to a list of generations is gone.

**Tests.** `AnOpsStepsAreRankedByItsTimeInAllTheirGenerations` in `tests/query/step_numbers_test.cpp`.
