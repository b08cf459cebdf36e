# rows-in-long-turns-counted-apart

Fixed.

**How it showed.** In a 2 by 2 grid, rank `(n - 1) / 25` marked step n of 100. lastin reported 50 steps, the last of which held all the rest.

**Cause.** Ranks could go on with another's count only if both belonged to one part of the world, and each row is a part.
Also, a rank reports a step at its next mark. So in any program, the last step of a turn read `dropped` if that rank did not mark again, or end, within 2 s.

**Fix.** A part that exchanges messages with another in each step, or makes no collective, may go on with any count of its program. The count's ranks are then told again.
When the wait for a rank is given up, its last step is taken to reach from its last mark to the next rank's first.

**Left.** A part with a collective in each step and no such messages kept its own count: [rows-that-mark-in-turns-count-apart](rows-that-mark-in-turns-count-apart.md).

**Test.** `AGridsRowsMayTakeLongTurnsToMark` in `tests/agent/marked_steps_test.cpp`.
