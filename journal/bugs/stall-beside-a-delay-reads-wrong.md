# A stall beside a delay made a test call a record wrong

**Found by** a run of the tests under TSan: one "wrong" answer in 784 trials of `test_the_delayed_rank_is_named[mpich-one agent]`. Rank 1 was delayed by 5.2 ms. The step took 8.9 ms, and rank 0 came
last. The record charged rank 0 with 8.3 ms on its CPU between two calls. The witness saw it lose 0.14 ms.

**Cause.** The test. A stall of the machine can count as CPU time, so the witness allows any rank the part of the step that nothing explains, here 3.6 ms. That is only the stall's least length:
it may have begun while the delayed rank was still late. By the program's own clocks the step was 3.6 ms too long and rank 0 was last, which no wait for rank 1 explains. What stalled it is not known.

**Fix.** The witness also prints by how much the last rank came after all others. If that, less what the rank was seen to lose, and the unexplained time are both 1 ms or more,
the last rank may have lost the whole step. Naming it is then a miss, which counts against the rate, unless the step has no one culprit and is void. A rank that only waited comes 0.2 ms after the others, so naming one is still a wrong answer.

**Checked** by a model that did not write the fix. The witness cannot confirm the 8.3 ms, but could not refute it either, so "wrong" was unfounded. The first form also excused a last rank whose
stall the witness had measured (7 of 1,444 delayed steps), so that loss is now taken off the margin. Then 1 of the 1,444 meets the condition, and its last rank is the delayed one. Charging the delay to a last
rank that was not delayed is wrong in 1,121 of 1,153 steps, as before. With `last-rank-is-seldom-blamed.patch`, `test_the_delayed_rank_is_named` failed even in the first form: 13 wrong answers in 784 trials.
