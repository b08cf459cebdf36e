# A long script crashed `lastin mpi`

Fixed. Found by a model testing the work since 535f446, in no release.

**How it showed.** `lastin mpi -- sh -c "mpirun --host ..."` died of SIGSEGV before the job began, with 25 KB of host names.

**Cause.** `std::regex` recurses for each character that a repeat takes, and the pattern for a launcher's name took the rest of the word (`src/job/launch/launcher_options.cpp`).

**Fix.** Every repeat there has a bound, and a list of preloads is split by hand. It cost nothing.

**Test.** `LauncherOptions.AWordMayBeOfAnyLength` in `tests/launch/launcher_options_test.cpp`.
