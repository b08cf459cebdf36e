# A wrapper script kept the agent off the job's idle cores

**How it showed.** Two bound ranks in a job of three cores were each started by a script without `exec`. The agent could use only the ranks' cores, so each burst stalled the job.

**Cause.** A rank took its parent for the launcher, and the script is bound as the rank is. By reading, a kernel for over 1,024 CPUs did worse: it refuses to fill a `cpu_set_t`, so the agent stayed on its first rank's core.

**Fix.** `launchers_cores()` goes up through the ancestors that were started with the rank's own number in their environment. `Cores` has room for 8,192.
Going up to the first wider mask would have left a job that `taskset` confines.

**Test.** `test_an_agent_may_use_the_jobs_idle_cores_behind_scripts`. No kernel with so many CPUs was tried.
