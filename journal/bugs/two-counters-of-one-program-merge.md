# two-counters-of-one-program-merge

Fixed.

**How it showed.** An ocean that counted from 1 and an atmosphere that counted from 1,001 met on the world in each step. Each had 251 steps for 160, with delays under the wrong numbers. With counters one apart, the ocean's delays were a step early.

**Cause.** Ranks counted together if they ran one program and their first steps shared a communicator.

**Fix.** Ranks of a split world must also begin with the same two numbers, and make as many collectives between them. Ranks of such a world that take turns to mark now get a counter each, which seemed the rarer case.

**Test.** `ComponentsThatMeetInEachStepMayCountApart` in `tests/agent/marked_steps_test.cpp`.
