# last-step-without-messages-vanishes

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** The last of 100 unmarked steps leaves out its halo exchange. lastin counts 99, and gives no doubt.

**Cause.** Such a step looks like a final output, and is dropped with no record left to carry a doubt. See [final-output-adds-a-step.md](final-output-adds-a-step.md).

**Fix.** Where a call that no step has made follows about a step's work with no messages, the step before says that one more may follow. Keeping that work as a doubted step was tried first, and made a last output of that length a step again.

**Left.** In a loop with several collectives at its top, the step before has been shown by then, and gets no doubt.

**Test.** `ALastStepWithNoMessagesLeavesADoubt` in `tests/agent/step_shapes_test.cpp`.
