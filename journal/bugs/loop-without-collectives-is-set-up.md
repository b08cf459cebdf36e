# loop-without-collectives-is-set-up

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: plain use. An unmarked stencil program only exchanges halos. `profile --job` exits 0, and says that over 99% of the job was set-up and that the steps took 0 ns, with no doubt. The program has no set-up at all.
It failed in 3 of 3 runs; the control, with a collective in each step, passes.

**Cause,** as read from the code of that commit: src/query/commands/profile/job_profile.cpp:130-137. Without `has_steps`, set-up is made to last until the job's end, and both phases still count as known.

**Fix.** With no steps, all phases after `MPI_Init` are not known.

**Test.** `WithNoStepsNothingIsCalledSetUpOrSteps` in `tests/query/job_profile_test.cpp`.
