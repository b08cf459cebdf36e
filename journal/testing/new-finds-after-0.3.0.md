# Testing 0.3.0, and the first fixes after it

Three models tested 535f446 for about 35 minutes each, and found 22 bugs that were not listed: about 13 an hour for each tester. So the supply is not drying up.
Others then tried to break the fixes. All shared one busy machine. Each bug has a page in [bugs/](../bugs).

## The operator's tools: 6 finds

Held: each file of the old releases' stores cut, removed or zeroed, and then repaired; 80 random faults of one file; copies of a live job; the step cache shared between partial copies;
every reader on 4,096 simulated nodes; 58 ways to save a workload or a key file.

Leads:
- With all three files of a job cut short, `top --by rank` took 46 s for its status 3.
- A copy of a live job whose status files are newer than its rows reads "cut short", and gives status 3 after a repair too.
- `verify` exited with 0 after a flipped bit in an old job's rows, and after zeros were appended. No answer changed.
- Only read: `delete` removes a user's own files from a job's folder, and `recover` without `--store` can make a new store and call the file unneeded.

Not tried: the viewer in a browser, `doctor` on several hosts, NFS, 4,096 real ranks.

## The C API and the runtime: 8 finds

Held: 30 random programs on 3 to 12 nodes under pauses, cuts and delays, with all generations saved; kills of each kind of node. lastin's own runtime got only nine runs.

Leads:
- One-way blocking sends to a paused receiver are probably charged to the sender.
- After 10 s without lastin's datagrams, the backlog's walks slowed a few steps, which were charged to node 0. Seen once.

Not tried: the C API under `mpirun` or `srun`, clocks with different rates, several arrivals a node across hosts.

## Agents under faults: 8 finds

Held: no saved generation was lost or changed, in about 100 faults under MPICH, 20 losses of power and 13 starved jobs.
The checker held the clients' record against the promises on MPI, steps, the store and `watch`. It did not cover the runtime, the C API, HTTP or security.

Leads:
- With two of three collectors down, `watch` tells `silence` late, and then again.
- If rank 0's host is lost, other components' marked steps read `pending` for good. Seen once.
- Guessed steps past the true end read `dropped` when a run ends in dropped generations. Seen once.

Not tried: Intel MPI under faults, XFS, a commit torn in flight, requeueing after a node's loss.

## The fixes

Most first fixes broke something that no test covered, and a fresh tester found it within half an hour.

| Fixes of | What they had broken, all mended since | Older bugs found |
| --- | --- | --- |
| The probe, and hangs | An `exit()` under Slurm lost its last records. Kept `/proc` files used up descriptors. A low `ulimit -l` lost stacks. A job's last output was kept as a hang. | [abort-keeps-a-hang-that-was-over](../bugs/abort-keeps-a-hang-that-was-over.md) |
| The start, and the store | Valgrind killed the job. A mount with fixed modes stopped the roll call. An unused key file stopped the recording. Other scripts lost the preload. A script's dead run stayed `open`. | [reader-damages-a-renewed-copy](../bugs/reader-damages-a-renewed-copy.md) |
| Steps, and peers | A rank that marked seldom erased a failed job's steps. A finished model's last step read `pending`. A slow row, and a stall after others' stalls, read as all nodes'. | None |

Seen with no script: through `bindfs -o kernel_cache`, readers of a live store stayed behind with status 0, and with `attr_timeout=3` `verify` called a healthy one damaged 3 times in 12.

## A merge that lost work

A commit that was squashed onto a newer main deleted six tests and their pages, which had landed in between. The comparison of the README's known issues with the tests showed it.
`git log --diff-filter=D` showed no other such loss.

## A check that refused a right answer

`last_is_wrong` in `bench/mpi/truth.py` failed once in a whole run. lastin named a rank that had read its clock 200 us before the last one did. That rank's own clocks showed 183 us off its core in that sum,
and the other rank waited 7 us longer than usual in it. The check left only 5 us for the CPU time of losing a core and coming back. With 40 us, such a step is a miss and no wrong answer. The floor of 100 us is unchanged.
