# delay-in-radiation-step-put-on-all

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: all ranks do 20 ms of radiation in every second step, and there is some output, so that the usual step is a long one. In a radiation step, one rank alone computes 10 ms more.
`why` says "10.0 ms more than usual", and gives as the cause 6.7 ms in which "all ranks did alike". The late rank gets 3.4 ms of its 10.
Repeated 3 of 3, in all eight steps each time.

**Cause,** as read from the code of that commit: the op's typical time is that of its quick runs, so the generation has a common cause of 20 ms. src/steps/step_judge.cpp (`judge`, `fit_causes`) does not take that off as usual, and scales both causes down alike (inferred from the 2 to 1 split).

**Fix.** Steps that take turns are each held against their own kind ([../kinds-of-step.md](../kinds-of-step.md)). And a common cause loses what the same op's run takes in the usual step's chains, whether or not those called it a cause. With kinds alone, one generated model in 24 still had the wrong split.

**Test.** `StepsThatAlternateAreEachHeldAgainstTheirOwnKind` in `tests/agent/step_shapes_test.cpp`.
