# why-omits-hang-of-silent-run

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: a hung job on three hosts is killed as a whole, and is read from where its processes cannot be seen, as on a login node. It then reads `silent`.
`runs` has the hang, but `why` says only "the run is silent: its job is gone, suspended or cut off".
It showed in every run (3 of 3). `control` reads the same store from the job's own machine.

**Cause,** as read from the code of that commit: src/query/commands/why/generation.cpp:166 adds the hang only for a failed or incomplete run, where src/query/live/catalog.cpp:235 does so for a silent one too.

**Fix.** `why` adds the saved hang for a silent run too.

**Test.** `Hang.IsInTheReasonOfAJobThatHasFallenSilent`.
