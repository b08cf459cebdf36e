# last-step-without-messages-vanishes

Open. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** The last of 100 unmarked steps leaves out its halo exchange. lastin counts 99, and gives no doubt.

**Cause.** Such a step looks like a final output, and is dropped with no record left to carry a doubt. See [final-output-adds-a-step.md](final-output-adds-a-step.md).

**Test.** `test_a_last_step_that_sends_no_messages_is_counted_or_doubted` in `tests/e2e/known/test_steps.py`, which is expected to fail.
