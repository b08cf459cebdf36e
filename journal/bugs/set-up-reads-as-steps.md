# set-up-reads-as-steps

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a job is killed in its set-up, after a barrier and before its first `lastin_step`. A live job that is still in its set-up is alike, and so is one without marks.
It ran no step, yet the profile reads 0.2 s of set-up, 3.0 s of "steps" (the reading of the grid) and 5.2 s "after the last step".
It showed in every run (3 of 3). `control` lets the same set-up end, and its steps run.

**Cause,** as read from the code of that commit: with no steps, src/query/commands/profile/profile.cpp:122-129 falls back on the communicator `world`, and src/query/commands/profile/job_profile.cpp:122-131 takes its generations for steps without asking `reads_as_steps()`.

**Fix.** A communicator's generations are not taken for steps. With no steps, all phases after `MPI_Init` are not known.

**Test.** `WithNoStepsNothingIsCalledSetUpOrSteps` in `tests/query/job_profile_test.cpp`.
