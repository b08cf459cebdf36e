# A new name in each step grew the agent without bound

Fixed. Found by a model testing 0.4.0.

**How it showed.** Each step made a communicator, named it after the step and freed it. The agent held 150 MB after 20,000 steps, against 6 with one name.

**Cause.** Each name was a barrier, which its root, the writer, the collectors and every reader keep until the job ends.

**Fix.** Once a place in the program has freed 1,000 names on the same ranks, a further new name there is not taken. Those communicators are one barrier, as unnamed ones are, and every generation is still saved.
Two real ranks then made 40,000 names, and the agent stayed at 23 MB.
Closing each freed barrier's log was weighed. It frees only the root's part, and a name that comes back would find its log closed. A successor counts afresh, so each restart allows another thousand.

**Test.** `MpiJob.ANewNameInEachStepMakesNoMoreBarriersAfterAThousandOrSo`.
