# Under Open MPI, a login shell's variable beat the user's flag

Fixed. Found by a model testing 1593be0.

**How it showed.** The second host listened outside `--ports`.

**Cause.** Only the copies named `OMPI_LASTIN_*` reach other hosts, and plain names went first.

**Fix.** The launcher lists what it was given in `LASTIN_GIVEN`. Where only the copies have come, those go first.

**Test.** `test_a_flag_beats_the_variable_of_another_hosts_login_shell` in `tests/e2e/test_prefix.py`.

**Failed attempt.** Preferring every copy there broke wrappers that set `LASTIN_PROGRAM` or `LASTIN_JOB_DIR` for their
host.
