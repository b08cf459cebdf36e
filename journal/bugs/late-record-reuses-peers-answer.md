# late-record-reuses-peers-answer

Fixed. Found by a model testing 0.4.0, and fixed by another.

**How it showed.** On the runtime, steps 50 and 60 lose 40 ms, one on all nodes and one on node 2 alone. If a pause or a death held up the record of step 60, it got the verdict of step 50.

**Cause.** Any record that was 200 ms late reused a recent answer, as [stale-peer-answer](stale-peer-answer.md) allowed. That was meant for a backlog of questions.

**Fix.** Answers are reused only once late records have spent 200 ms on questions, of which one record counts for 50 at most, or the recorder is crowded.

**Cost.** A real backlog grows for a little longer before answers are reused.

**Test.** `AreAskedAboutARecordThatAPauseHasHeldUp` in `tests/sim/peers_test.cpp`.
