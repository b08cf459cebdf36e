# A killed launcher left nodes running under `timeout` or Open MPI

Fixed. Found by a model testing 1593be0.

**How it showed.** They still ran 8 s later.

**Cause.** They had process groups of their own, and the guardian signalled only its own.

**Fix.** It signals all descendants in the session, which it finds by a variable in their environment.

**Test.** `test_a_killed_launcher_takes_other_process_groups_with_it` in `tests/e2e/test_signals.py`.

A model then found that a grandchild under `env -i` escaped, if it was outside the guardian's group, as all are at a terminal. Nodes, and any job at a terminal, now also
inherit a mark in `ulimit -x`, which Linux ignores: `test_a_killed_launcher_takes_programs_without_its_environment_too`. An inherited file would
not do, since Python and `mpirun` close those. Where the site has set a hard value for that limit, only the variable is left.
