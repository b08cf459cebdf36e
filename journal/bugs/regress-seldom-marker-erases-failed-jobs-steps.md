# regress-seldom-marker-erases-failed-jobs-steps

Fixed. Found by a model testing the fix of [hung-step-reads-as-usual](hung-step-reads-as-usual.md), which caused it. No release had it.

**How it showed.** One rank marked only step 1 and every 200th, and the job crashed in step 140. No step was saved, and `why` said that the run ended in step 1.

**Cause.** A dead rank was taken to be stuck before the number that it would mark next, which was guessed from its last two marks.

**Fix.** It holds back only steps that ended after its last call, and none if the others are further ahead than a rank that they need could let them get.

**Cost.** With no collective in the steps, a rank that falls behind, makes another call and then dies no longer holds back the few steps that the others had ended meanwhile.

**Test.** `MarkedSteps.OfAFailedJobAreKeptThoughOneRankMarksSeldom` in `tests/query/unfinished_runs_test.cpp`.
