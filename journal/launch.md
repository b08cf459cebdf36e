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
tells the launcher through a file. For the same reason a node's descriptors from `lastin run -n` work only once.

## Leaving no process

A parent-death signal reaches only direct children, and models are often started through a script. So the nodes
form a process group, led by a guardian that waits on a pipe from the launcher and ends the group when the pipe
closes. The price is that nodes are not in the terminal's foreground group: the launcher passes signals on, and
they cannot read the terminal.

## Leaving no key

A launcher that is killed outright leaves its job's folder, so the next one clears up. It must not take that of a running job.

| Option | Why not, or why |
| --- | --- |
| The guardian removes it | A batch system, or a loss of power, ends the guardian too. |
| A lock on the folder | Where locks are local to each host, every other host's job looks dead. |
| Remove the key once the ranks have read it | A job script can start another program at any time. |
| The launcher's process id in the folder's name, and a lease | Chosen. On one kernel, in one namespace, the id is proof, and no age counts against a launcher that exists. Elsewhere a week without renewal counts, by the file server's clock. |

A job that is suspended for over a week cannot be told from a dead one. Its launcher makes the folder and the key again when it resumes,
and only its note on how the earlier runs ended is lost.

## What fuzzing the start found

All of these messages are signed, or lie in private folders, so it takes a faulty peer or another version to send one.

| Damaged | What happened | Now |
| --- | --- | --- |
| The address table | One with no nodes, or with a node on no host, was taken, and nodes index by it. | It is refused. |
| A ring offer | One with another ring or owner was taken up, and that ring swallowed the datagrams. | The inbox says between which nodes each ring runs. |
| The doctor's findings | It ended with the JSON library's own message. | It names the rank. |
| The doctor's datagrams | One from a host that is no neighbour ended it with `map::at`. | That is ignored. |

After that, 1,501 seeds of each of the first three and 80 of the last found nothing under AddressSanitizer.
