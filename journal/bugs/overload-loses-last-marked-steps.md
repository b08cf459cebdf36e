# overload-loses-last-marked-steps

Open. Found by a model testing 535f446.

**How it showed.** An agent with a hundredth of a core skipped to the present after the model's last `lastin_step`. The run read `ended`, and the skipped generations `dropped`. But steps 161 to 300 read "pending: the run ended before it".

**Cause.** `RankMarks::skip_all` (`src/agent/facts/rank_marks.cpp`) passes over all unread marks, and the gap is told only with the next report. If no mark follows, nobody learns the highest number.

**Test.** `test_the_last_steps_that_an_overloaded_agent_skips_read_dropped` in `tests/e2e/known/test_agent_faults.py`.
