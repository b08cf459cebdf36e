# usual-file-blamed-for-other-delay

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: one rank waits for a file in every step, as rank 0 does for its log, and the others do not. In a few steps that rank loses 25 ms more, by computing or on another file.
`why step` says that it took 25 ms more than usual, "was blocked in read, called from sync_log. The file was .../log", though the log took its usual 40 ms. `top --by file` ranks the log, and not the slow file.
It showed in every run (3 of 3), in 9 of 10 delayed steps. Named pipes stand for the files. `control` leaves out the wait in every step.

**Cause,** as read from the code of that commit: src/agent/stacks/activity.cpp:82 caps the usual blocking at the peers' typical time, so a generation's state and file are those of the rank's standing excess. The step keeps them, though it is charged only the rest.

**Fix.** As for [busy-ranks-sleep-reads-running](busy-ranks-sleep-reads-running.md). The stacks and files of a run that was on time are then taken off, and an op that waited for a file is sampled from its start. See [what-a-cause-describes](../what-a-cause-describes.md).

**Mended.** The first fix let one sample of a brief healthy sleep outvote the usual place, so a new sleep must have been seen for a third of the delay.

**Cost.** None that was measured.

**Test.** `AFileThatTakesItsUsualTimeIsNotThatOfTheDelay` and `OfTwoSleepsTheUsualOneIsNotGivenAsSure` in `tests/agent/activity_test.cpp`.
