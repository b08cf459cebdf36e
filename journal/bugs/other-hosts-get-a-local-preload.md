# Ranks on other hosts get the preloads of the launcher's host

Open. Found by a model reading the code, and reproduced by another.

**How it shows.** With a tool in `LD_PRELOAD`, Open MPI over ssh gives other hosts' ranks none alone, and the tool under lastin. Hydra's `-genvnone` and `srun` with several programs do the like.

**Cause.** lastin has the launcher pass `LD_PRELOAD` on, and that is one value for all ranks.

**Why it is not fixed.** Passing only lastin's library would take the tool from ranks on the launcher's own host, which inherit it alone, even under `-genvnone`. The launcher would have to put it back as it starts each of those, by a stand-in for `exec`. That was not built.

That would also break jobs that work today. A model ran Open MPI 4.1 through a stand-in for ssh whose login sets a tool, as a `.bashrc` or a site's module does:

| The tool is set | Another host's rank, alone | Under lastin | With only lastin's library passed on |
| --- | --- | --- | --- |
| On the launcher's host and by the login | Has it | Has it | Would lose it |
| Only by the login | Has it | Loses it, under Hydra too | Would lose it |

So any one value is wrong for some host. The library must be added to what each host's daemon has, which means changing how each launcher starts its daemons.

**Test.** `test_other_hosts_ranks_get_no_preload_that_they_would_not_alone` in `tests/e2e/known/test_probe.py`.
