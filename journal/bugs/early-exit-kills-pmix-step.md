# early-exit-kills-pmix-step

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Under Slurm 22.05 with `proctrack/linuxproc` and `srun --mpi=pmix`, a node's only rank exited without `MPI_Finalize`, while rank 0 went on to write its output.
Alone the job ended with status 0. Under lastin Slurm cancelled the step, with status 137 and no output, in 9 of 9 jobs. Version 0.3.0 does the same.
With several ranks on that node, Slurm kills the job alone too. `proctrack/cgroup` was not tried.

**Cause.** Slurm's PMIx cancels a step about a second after a client has left unannounced, if that node's daemon is still there. Alone it has ended with its last task.
`lastin-stderr` (`src/agent/process/error_relay.h`) holds the task's standard error while the agent waits for the other hosts, and so keeps the daemon. With that sent to `/dev/null`, the job survived.

**Fix.** In a Slurm step, an agent whose ranks have all gone while others work ends the relay.

**Cost.** What that agent says later is not shown, such as the name of a file for `lastin recover`. Under `proctrack/cgroup` it has been killed by then anyway. Other launchers keep the relay, since they end a crashed job within a second, and those words then matter.

**Test.** `test_a_nodes_output_closes_once_its_ranks_have_left_a_step_that_goes_on` in `tests/e2e/test_batch_ends.py`. A pipe's reader stands in for the daemon.

**A regression.** A model that tested the fix found that an agent's word of its own ranks' work ended the relay in any crash, so that nothing named a file for `recover`. Only word that comes 0.1 s after the host's last rank has gone counts now.
