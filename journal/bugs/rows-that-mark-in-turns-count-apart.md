# rows-that-mark-in-turns-count-apart

Fixed. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four ranks in two rows each mark 25 of 100 steps. The rows make sums of their own, and meet in every tenth step. Only 50 steps are shown.

**Cause.** A part with a collective in each step and no messages to another keeps its own count (`src/agent/facts/mark_recorder.cpp`). It is what [rows-in-long-turns-counted-apart](rows-in-long-turns-counted-apart.md) left.

**Fix.** A part that still meets other ranks in some collective goes on with a count of its program if its first mark has the very next number, and comes after that count's last.

**Test.** `RowsThatMeetOnlyNowAndThenMayTakeTurnsToMark` in `tests/agent/marked_steps_test.cpp`.
