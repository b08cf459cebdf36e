# last-step-without-messages-vanishes

Fixed. Found by a model testing or reading 535f446, or a commit before it.

**How it showed.** The last of 100 unmarked steps leaves out its halo exchange. lastin counts 99, and gives no doubt.

**Cause.** Such a step looks like a final output, and is dropped with no record left to carry a doubt. See [final-output-adds-a-step.md](final-output-adds-a-step.md).

**Fix.** What follows the loop with no messages at all is kept if it is about as long as a step, and says that it may be none.

**Cost.** A last output of one op and that length is such a step too.

**Test.** `ALastStepWithNoMessagesIsKeptWithADoubt` in `tests/agent/step_shapes_test.cpp`.
