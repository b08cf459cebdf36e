# further-iterations-are-put-on-a-tiny-op

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a solver whose iterations are a product of 0.3 ms, a halo, 0.01 ms and a sum. Each tenth step needs 110 for 10.
`why` tells of the iterations, but then says that the 0.01 ms op "took 34.6 ms over 109 runs". `top --by op` puts it first with 636 ms, though it ran for 42 ms in all, and gives the product 134 for 600.
It showed in 3 of 3 runs. The control has no further iterations.

**Cause,** as read from the code of that commit: `charge_extra_runs` gives the whole iterations' time the label of their last op (src/steps/step_judge.cpp:262).

**Fix.** Further iterations are divided among the ops of a walked one. Short generations are walked only every few seconds, so the latest is kept. With none, the cause is the last op "and others".

**Test.** `FurtherTurnsOfALoopAreTheCauseWithAnyCollectivesOrNone` in `tests/agent/step_shapes_test.cpp`.
