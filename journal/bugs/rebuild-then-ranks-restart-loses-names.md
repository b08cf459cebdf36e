# rebuild-then-ranks-restart-loses-names

Fixed. Found by a model testing 359bbbf8. It is [rebuild-then-restart-ends-steps](rebuild-then-restart-ends-steps.md) by the new way of restarting.

**How it shows.** The program's file is replaced during the job, and then all of one host's helpers are killed. Calls that are first reached after that have only offsets on that host.
So `profile` lists one op twice, and `--step-at` finds no such call. It showed in 3 of 3 runs.

**Cause.** A keeper knows each program by the target of `/proc/PID/exe`, which then ends in ` (deleted)`. The ranks give the path without that.

**Fix.** The mark is taken off wherever a program is known by its path, which includes a component's name.

**Test.** `test_a_new_keeper_names_the_calls_of_a_program_that_was_rebuilt` in `tests/e2e/test_going_on.py`. It failed without the fix.
