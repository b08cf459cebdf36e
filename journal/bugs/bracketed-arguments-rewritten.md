# The launchers rewrite a program's arguments that are in brackets

Fixed. Found by a model testing 1593be0.

**How it showed.** `lastin mpi -- printf '<%s>' A '[1,2,3]' '[]' Z` prints `<A><1><2><3><Z>`, and `sh -c '[ -e file ]'`
fails. Any word that begins with `[` and ends with `]` is changed, every time. So a job can run with other parameters
than it was given.

**Cause,** as read in the code. CLI11 reads such a word as a list, for an option that takes any number of values.
`PROGRAM` in `src/cli/run.cpp` and `LAUNCHER` in `src/cli/mpi.cpp` are such options.

**Fix.** Each word after `--` passes through CLI11 with a mark in front, which is then taken off.

**Test.** `test_the_program_gets_its_arguments_as_they_were_given` in `tests/e2e/test_prefix.py`.
