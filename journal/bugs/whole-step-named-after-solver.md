# whole-step-named-after-solver

Fixed. Found by a model testing 4885796.

**How it showed.** All of a program's MPI calls were in a solver that took 2% of a step. `solver:5-4` was given 97%.

**Cause.** An op was named by the function in which its two stacks part. But where its lines run backwards, the loop that turned may be any caller's.

**Fix.** Such a name leads with its outermost frame: `main:11 > solver:5-4`. Two stacks cannot tell whose loop it was.

**Test.** `AnOpThatGoesBackMayHaveLeftItsFunction` in `tests/op_names/`.
