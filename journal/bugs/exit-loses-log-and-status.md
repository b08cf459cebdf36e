# A rank that called `exit()` lost its buffered files, and the job its status

Fixed. Found by a model testing 535f446.

**How it showed.** Another rank crashed 0.2 s later. The first one's log was empty, and the status was the second's.

**Cause.** A destructor waited 0.5 s for the agent, before streams were flushed, and the launcher killed the rank meanwhile.

**Fix.** It only marks the timeline and wakes the agent, which outlives it. `MPI_Abort` had the same wait, and has lost it too.

**That was not enough.** Slurm kills a step's agents when its tasks end. A model that tested the change had 274 and 285 of 300 generations saved under `srun`.
So inside a step both still wait, but `exit()` does so last of all: after every destructor, with its streams flushed and its other threads halted (`src/probe/mpi/late_exit.cpp`).
At first that missed a thread in 3 of 283 jobs, probably since the kernel's list skips one when another ends. With the list read until it holds still, it missed none in 328.

**Cost.** [exit-with-the-agents-loses-records](exit-with-the-agents-loses-records.md). Inside a step, exit handlers that were set before the program began and belong to no library, such as LeakSanitizer's, are left out.

**Tests.** `test_an_exit_is_not_held_up_and_loses_no_generation` and `test_an_exit_in_a_slurm_step_waits_with_nothing_left_to_do` in `tests/e2e/test_mpi_harmless.py`.
