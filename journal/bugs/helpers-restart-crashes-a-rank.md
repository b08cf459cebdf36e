# helpers-restart-crashes-a-rank

Fixed. Found by a model testing [the ranks' restart of their helpers](../ranks-restart-helpers.md), which caused it. No release had it.

**How it showed.** A host's helpers were killed while the program kept calling `setenv` and `unsetenv`. After a few kills a rank died of SIGSEGV.

**Cause.** The thread that starts the new keeper read `environ` beside the program. It also gave the keeper whatever file the program had as descriptor 2 by then.

**Fix.** `MPI_Init` copies all that a keeper's start needs (`src/probe/mpi/keeper_start.cpp`). Descriptor 2 is passed on only while it is the same file.

**Cost.** Each rank keeps a copy of its variables.

**Test.** `test_a_restart_uses_neither_the_programs_variables_nor_its_files` in `tests/e2e/test_going_on.py`.
