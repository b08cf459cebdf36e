# step-with-other-calls-has-no-cause

Fixed.

**How it showed.** With `--step-at` on a stored run, 160 slow steps that 0.2.0 explained had no cause.

**Cause.** A step with none of the usual step's collectives was not compared with it. That rule was meant for a marked step with no collective among steps that have one.

**Fix.** It holds only for those, and the reverse.

**Test.** `OneWithOtherCollectivesThanUsualHasItsOutputAsTheCause` in `tests/agent/marked_steps_test.cpp`.
