# quiet-last-step-leaves-no-doubt

Open. It is what [last-step-without-messages-vanishes](last-step-without-messages-vanishes.md) left.

**How it showed.** A loop has two collectives at its top, and the last of 30 unmarked steps leaves out its halo exchanges. lastin counts 29, and does not say that one may be missing.

**Cause.** The step before has been shown by the time that the last one's work is seen, and a shown step never changes. Keeping the last one with a doubt makes a final output a step.

**Test.** `test_a_last_step_with_no_messages_is_counted_or_doubted` in `tests/e2e/known/test_steps.py`, which is expected to fail.
