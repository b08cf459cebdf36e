# overload-loses-last-marked-steps

Fixed. Found by a model testing 535f446.

**How it showed.** An agent with a hundredth of a core skipped to the present after the model's last `lastin_step`. The run read `ended`, and the skipped generations `dropped`. But steps 161 to 300 read "pending: the run ended before it".

**Cause.** `RankMarks::skip_all` (`src/agent/facts/rank_marks.cpp`) passes over all unread marks, and the gap is told only with the next report. If no mark follows, nobody learns the highest number.

**Fix.** A rank whose marks were passed over, and that ends with no later one, reports its last mark as a lost step. The numbers before it then read `dropped` too.

**Cost.** None.

**Test.** `MarkedSteps.ThatAnAgentPassedOverAtTheEndAreNotPending` in `tests/query/unfinished_runs_test.cpp`.
