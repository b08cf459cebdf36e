# split-for-output-divides-the-steps

Fixed.

**How it showed.** A model whose steps only send halos had made a communicator for each row. Each row then had steps of its own, `step` was the first row's, and a live run showed none for a minute.

**Cause.** The first part of the world that a rank joined was taken for its component.

**Fix.** Parts with no collective in their first step count together if some pair of their ranks exchanges messages in each of the first two, and both agree on the numbers of the steps and of the messages. Any message between parts would not do: coupled models with unlike steps exchange fields at their start.

**Test.** `AWorldThatIsSplitOnlyForOutputCountsAsOne` in `tests/agent/marked_steps_test.cpp`.
