# Ranks on other hosts get the preloads of the launcher's host

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** With a tool in `LD_PRELOAD`, Open MPI over ssh gives other hosts' ranks none alone, and the tool under lastin. Hydra's `-genvnone` and `srun` with several programs do the like.

**Cause.** lastin has the launcher pass `LD_PRELOAD` on, and that is one value for all ranks.

**Why it is not fixed.** Passing only lastin's library would take the tool from ranks on the launcher's own host, which inherit it alone, even under `-genvnone`. The launcher would have to put it back as it starts each of those, by a stand-in for `exec`. That was not built.

**Test.** `test_other_hosts_ranks_get_no_preload_that_they_would_not_alone` in `tests/e2e/known/test_probe.py`.
