# regress-own-on-exit-runs-at-start

Fixed. Found by a model testing the fix of [slurm-exit-skips-on-exit-handlers](slurm-exit-skips-on-exit-handlers.md), which caused it. No release had it.

**How it showed.** A C program with a function of its own named `on_exit` died of `SIGSEGV` before `main`, every time. So did a process that unloaded the preloaded library, at its exit.

**Cause.** The library called `on_exit` through the global scope, where the program's comes first.

**Fix.** It takes the C library's own, and is never unloaded.

**Test.** `test_a_programs_own_function_named_on_exit_is_not_called` in `tests/e2e/test_mpi_harmless.py`.
