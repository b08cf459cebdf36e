# slurm-exit-skips-the-leak-check

Open. Found by a model testing the fix of [slurm-exit-skips-on-exit-handlers](slurm-exit-skips-on-exit-handlers.md), and reproduced by another. 0.4.0 has it too.

**How it shows.** A program that is built by `clang -fsanitize=address -no-pie`, or with `leak`, calls `exit()` in a Slurm step without `MPI_Finalize`. Its leak report is lost, and its status is 0 in place of 1.
gcc's builds and clang's PIE builds keep both, and so does this one outside a step. No real Slurm was run: `SLURM_STEP_ID` was set by hand.

**Cause,** inferred and not shown by a patch. The sanitizer adds its `atexit` handler from `.preinit_array`, before `keep_last_place_at_exit()`. A program that is no PIE does not run that among its destructors.
So it would come after the probe's wait for its agent, which ends with `_exit` (`src/probe/mpi/late_exit.cpp`).

**Why it is not fixed.** No fix was tried. A preloaded library has no place earlier than a program's `.preinit_array`, and the wait cannot return once it has halted the other threads.

**Test.** None. gcc does not show it. The tests have clang, but `scripts/packages.txt` lacks its sanitizers' runtime, `libclang-rt-dev`.
