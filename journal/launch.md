# Starting and ending a run

## The problem

A run's nodes must agree on an id and on each other's addresses, with no collector and with no node that
talks to all the others. That must work on one machine, under srun or mpirun, and on machines that share
nothing but a network. And however the launcher ends, no process may be left.

## Finding each other

| Option | Why not, or why |
| --- | --- |
| PMIx, which Open MPI and some Slurm sites offer | A large library in every application, absent from a default `srun` and from MPICH, and no help without a job launcher. Not built. |
| Every rank writes a file and rank 0 reads them all | Simple, but it needs a second mechanism for machines with no shared folder, and it puts a file for each rank on a file server. Not built. |
| Fixed ports, so that addresses follow from ranks | Two runs on one machine collide. Kept only as `--port`, for firewalls. |
| A tree of signed TCP links | Chosen. A party needs one address, its parent's, which comes from `--hosts` or from one small file. The same code serves launchers and ranks. |

The links between launchers stay open. A launcher that is killed closes them, so the other hosts know in
3 s and not after the node timeout.

One wrong guess: the launcher around `mpirun` was first to choose the run's id, so that it could leave its
note. But a job script that starts two programs would then give one log two authors. Now rank 0 chooses, and
tells the launcher through a file. For the same reason a node's ticket from `lastin run -n` works only once.

## Leaving no process

A parent-death signal reaches only direct children, and models are often started through a script. So the nodes
form a process group, led by a guardian that waits on a pipe from the launcher and ends the group when the pipe
closes. The price is that nodes are not in the terminal's foreground group: the launcher passes signals on, and
they cannot read the terminal.
