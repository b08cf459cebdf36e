# asan-warns-on-small-stack

Fixed. Found by a model testing the fix of [small-stack-limit-kills-job](small-stack-limit-kills-job.md), which had caused it.

**How it showed.** With a stack of 256 KB or less, each rank of a program built with AddressSanitizer prints a warning about `swapcontext`. The job runs.

**Cause.** The probe makes its own collectives on another stack.

**Fix.** The probe tells the sanitizer of the switch, and makes it with `setcontext`, since any `swapcontext` gets the warning.

**Test.** `test_a_sanitized_program_on_a_small_stack_gets_no_warning` in `tests/e2e/test_mpi_start_and_end.py`.
