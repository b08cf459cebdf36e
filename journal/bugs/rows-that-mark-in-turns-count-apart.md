# rows-that-mark-in-turns-count-apart

Open. Found by a model testing or reading 535f446, or a commit before it, and reproduced by another.

**How it showed.** Four ranks in two rows each mark 25 of 100 steps. The rows make sums of their own, and meet in every tenth step. Only 50 steps are shown.

**Cause.** A part with a collective in each step and no messages to another keeps its own count (`src/agent/facts/mark_recorder.cpp`). It is what [rows-in-long-turns-counted-apart](rows-in-long-turns-counted-apart.md) left.

**Test.** `test_rows_that_take_turns_to_mark_share_one_count` in `tests/e2e/known/test_culprits.py`, which is expected to fail.
