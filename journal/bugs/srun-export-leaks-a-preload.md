# `srun --export` let a site's preload through

Fixed. Found by a model testing the work since 535f446, which has it too.

**How it showed.** The environment preloads tool A, and `--export=LD_PRELOAD=B` or `--export=NONE` keeps it from the ranks. Under lastin they got A, ahead of B.

**Cause.** lastin puts `LD_PRELOAD` on the list, which exports all of srun's value (`src/probe/mpi/preload/srun_exports.cpp`).

**Fix.** Unless the user's list lets that value through, it is cut down to lastin's library and what the list gives. It cost nothing.

**Left.** By the code, Hydra's `-genvnone` and Open MPI's other hosts get the user's preloads likewise. That was not run.

**Test.** `test_sruns_tasks_get_a_sites_preload_only_if_they_would_alone` in `tests/e2e/test_prefix.py`.

**A regression.** A model that tested the fix found that in `srun a : b` the last program's list took the preloads from all. With several programs, each now gets all their preloads, as before, since srun has one environment.
