# A program that `PATH` leads to by an empty item was refused

Fixed. Found by a model testing 2afb4c4.

**How it showed.** With a colon at the end of `PATH`, an empty `PATH` or none, lastin exited with 2 for a command that runs alone.

**Cause.** The check before the start dropped an empty last item, and knew no default.

**Fix.** It searches as `execvp` does.

**Test.** `test_a_program_is_found_wherever_exec_finds_it` in `tests/e2e/test_prefix.py`.
