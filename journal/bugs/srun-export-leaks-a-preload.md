# srun-export-leaks-a-preload

Open. Found by a model testing the fixes after 535f446.

**How it showed.** The environment preloaded one PMPI tool, as a site's module does, and the job kept it from its ranks by `srun --export=NONE`, or gave them another by `--export=LD_PRELOAD=...`.
Alone, under Slurm 22.05, the ranks had no tool or only the second. Under lastin they had the first in front, and the second's report was missing. Version 0.3.0 does the same.

**Cause.** `with_own_exports` (`src/probe/mpi/preload/srun_exports.cpp`) puts the name `LD_PRELOAD` on the list. That exports all of `srun`'s own value, and not only lastin's library.
By the code, `-genvnone` and Open MPI's lists give other hosts the user's part likewise.

**Test.** `test_a_preload_that_srun_would_keep_back_reaches_no_rank` in `tests/e2e/known/test_launcher.py`, with a stand-in for `srun`.
