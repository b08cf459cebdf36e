# compare-pairs-unlike-guesses

Fixed. Found by a model testing 535f446.

**How it showed.** Two runs of one MPI program that marks no steps, before and after its solver is made faster. The guess takes the slow solver's
iterations for steps (200 for 40), and the real steps in the other run. A step fell from 130 ms to 27 ms. `compare` says "25.7 ms on average in
before, and 27.4 ms in after: +1.7 ms", with status 0 and a null `doubt`, and names the physics as the op that grew. A busy machine alone gave the
same split between two identical runs, and `compare` said +66%. `--run 'exp-*'` also adds such jobs' steps up as alike, and neither repeats the doubt
that `why` has.

**Cause.** Each run's loop is guessed alone, partly by its times. `counterpart` (src/query/commands/compare/counterpart.cpp) returns the other run's guess unless there
are components, and never compares the calls at which the steps begin. Nor does `keep_like_jobs` (src/query/commands/experiment/experiment.cpp).

**Fix.** `counterpart` counts both runs' chosen calls in the second run. If one is half again as frequent, `compare` refuses, and names `--step-at`. An experiment gives a `number_doubt` from that job on. At first it left the job out, and a model that tested that found that a first job which crashed in its solver then displaced all the healthy ones. Cutting both at one run's call was rejected, since nothing says which guess is the right one.

**Test.** `Counterpart.IsNeverAnotherLoop`.
