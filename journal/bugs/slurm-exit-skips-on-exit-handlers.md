# slurm-exit-skips-on-exit-handlers

Fixed by a model. Found by another, testing 359bbbf8.

**How it showed.** A library calls `on_exit` in its constructor. If a rank in a Slurm step called `exit()` without `MPI_Finalize`, that handler never ran.

**Cause.** The probe waits for its agent in an exit handler that ends with `_exit`, and added that while the destructors ran. A handler from before `main` that belongs to no library comes later still.

**Fix.** The preloaded library adds a handler before any library's constructor, so that it is the last. It does nothing unless the probe has given it that wait.

**Thought through, and not built.** Returning from the wait, in place of `_exit`. The other threads are halted by then, and a later handler could need a lock of theirs.

**A bug in the fix.** It first called `on_exit` by name, and so a program's own function of that name, before `main`. A model that tested it found that within minutes. It now takes the C library's, and the preloaded library cannot be unloaded.

**Left.** A program that is built with `-pg` has its own start-up hook, so the constructors of its libraries come first, and their `on_exit` handlers are still skipped.

**Test.** `test_a_programs_own_function_named_on_exit_is_not_called` and `test_an_exit_in_a_slurm_step_runs_the_handlers_of_libraries` in `tests/e2e/test_mpi_harmless.py`.
