# Launchers replaced `LASTIN_` variables with the defaults

Fixed. Found by a model testing 1593be0.

**How it showed.** `LASTIN_PROFILE=off lastin run` recorded.

**Cause.** Only three flags read their variables, and the launcher set all from its flags.

**Fix.** Each flag that is not given takes its variable, through the flag's own checks.

**Test.** `test_a_variable_stands_in_for_a_flag_that_is_not_given` in `tests/e2e/test_prefix.py`.
