# two-sub-cycles-are-one-op

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: `step` calls `barotropic` and `sea_ice`, each a loop of work and the same halo routine. They have 10 and 6 ms of each step.
`profile` has one row of 90%, `main:27 > ... > halo:23-19 (MPI_Waitall to MPI_Irecv)`, with the halo's file as its source. A delay in `sea_ice` gets that name too. Neither routine is named, and the model seems to spend its time in its halo.
It showed in 3 of 3 runs. In the control `main` calls one of the two itself, so they part, though the barotropic loop is still named after the halo.

**Cause,** as read from the code of that commit: `parting` finds the halo routine as the common function, and the name keeps only the outermost frame beside it (src/agent/timelines/op_names.cpp:76, 143-146). Totals and rankings go by name (src/agent/timelines/totals.cpp:45).

**Fix.** The name of an op that goes back has all its inner callers, as in `main:27 > step:20 > sea_ice:14 > halo:23-19`.

**Cost.** Such ops have longer names than in runs of earlier releases. Their source is still the halo's line.

**Test.** `LoopsAroundOneHelperAreNamedAfterTheirOwnRoutines` in `tests/op_names/op_names_test.cpp`.
