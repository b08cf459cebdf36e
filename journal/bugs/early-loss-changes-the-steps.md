# early-loss-changes-the-steps

Open. Found by the generated jobs of `tests/less_evidence`.

**How it showed.** In 8 of 330 jobs, generations of the first seconds were dropped or undelivered, or the job ended then. The guess took a solver's iterations or one component's turns for the steps, or `--step-at` took another component, with no doubt about it.

**Cause.** For the guess, as read from the code: it sees only the saved generations, and passes over gaps. The choice of `--step-at` was not traced. A first guess, that the wanted barrier had no saved step and so the next was taken, was a bug too and is fixed, but was not this one.

**Mended in part.** `--step-at` scaled a barrier's turns by how far its log had come, also where the facts had broken off before that. It no longer does.
While over a quarter of a barrier's generations so far are dropped, the guess waits for more, for up to a minute, and one that is made even so has a doubt. Seeds 1060 and 1092 of `less_evidence` hold that in the gate.

Turns that have dropped generations among them no longer count as a run's length, which had made a fixed number of steps between outputs look like a solver's iterations.
A run of under a minute that lacks over a quarter of its generations gets no guess if another reading fits, if a counted call was hardly seen, or if it lacks three quarters. `--step-at` still reads it. Seeds 1176, 3000368, 4000256 and 4000712 hold these.

**Left.** A job that is ended before its outer loop has turned three times gets its inner loop. Its records are those of a program whose steps that loop is, so no guess can get both right.

**Test.** `test_a_fault_in_the_first_seconds_leaves_the_same_steps` in `tests/e2e/known/test_final.py`, which is expected to fail.
