# The upgrade, and the operator's tools

A model tested f195e2d against the last release, 1593be0, with both installed programs as separate processes on four cores.
Hosts were network namespaces. Each find repeated and passed with its trigger left out, but for the last, which was seen once.
The causes were read in the code.

## Finds

The first two are regressions. The table says what happened at f195e2d, before any fix.

| Name | What happens | Passes with | Cause |
| --- | --- | --- | --- |
| `recover-confirms-one-copy` | A job's disk has room for one copy of an `.undelivered` file. `recover` exits with 0 and says that the file is no longer needed. With that copy lost, 2,861 saved generations read `pending`. 1593be0 exits with 3. | Room for all copies | `JobStore::make_good` presumes a copy that it failed to add, and `JobStore::write` acknowledges it. |
| `old-repair-spoils-job` | 1593be0 has repaired two files of a killed job. `runs`, and `list` and `top` of that run, now exit with 3, and a new repair makes it permanent. So does a backup that a newly repaired folder is copied over. | No repair, or an empty backup folder | The repaired file is smaller than the killed collector's `.status` says, and so counts as cut short. |
| `two-installs-kill-the-job` | `LD_PRELOAD` names another install's `liblastin-mpi.so`, and `lastin mpi` adds its own. The job dies of SIGSEGV. | The same path twice | Each copy knows only its own stubs. |
| `note-fixes-guessed-places` | Nine collectors on three hosts are listed in another order, and only the launcher reaches them. After `recover`, five of five runs have copies that share a host, and two have all on one. | The list in order | The launcher's note stores the writer's guessed slots, and `recover` keeps them. |
| `full-disk-loses-the-note` | A job's disk fills, and it exits with 7 after `MPI_Finalize`. After `recover` it reads `ended`. | Room on the disk | The note's list of waiting logs is written first, and fails. |
| `job-repair-needs-local-disks` | `verify --repair` of a job exits with 2 if the store also has one-machine disks that are another user's, or has no locks. | No such disks | It starts their collectors before it looks at any job. |
| `zeroed-tails-doubt-for-good` | A killed job's three files end in zeros, as after a loss of power. It gives status 3, and no repair clears that. | A short last frame | Only a short frame counts as torn. |
| `cut-run-file-loses-failure` | A failed job's `run` file loses its last byte. After a repair it reads `ended`. | A flipped byte | The whole first copy is looked for only at half the file's size. |
| `moved-job-leaves-a-ghost` | A script under `lastin mpi` moves its job's folder away. The store lists an `ended` run with no records. | A copy | The note goes to the one-machine disks. |
| `old-script-runs-turn-failed` | Healthy programs of a script that failed later read `ended` under 1593be0, and now `failed`. | Not tried | 1593be0 gave each of them the script's note, which now counts. |

## What held

| Tried | Result |
| --- | --- |
| 84 stores of 1593be0: one machine, jobs on two and three hosts, and three layouts of standing collectors; the runtime and MPI; ended, stopped, killed, or with collectors lost. Each was upgraded, recovered, repaired, robbed of a disk and deleted. | Every saved record printed the same JSON. 16 such stores of f195e2d passed too. |
| 19 MPI runs of 1593be0, with found and marked steps. Five of them had crashed. | The same JSON and CSV. One had a reworded sentence in `why`. |
| Four simulated and four real programs, recorded by both releases | `compare` matched their ops, and the simulated ones gave the same figures. |
| The C++ example built for 1593be0, with either library, under `-n`, `--hosts`, `lastin run -- mpirun` and a bare `mpirun`; the C example under `-n` | All recorded. |
| An install replaced in place under two running MPI scripts | All four runs whole |
| Standing collectors upgraded one by one under writers of both releases, with 16 faults; a folder with 34 kills, repairs and deletes | 2.3 million answers, none wrong |
| A collector replaced at another address under a live job, with the old one back; a store restored from one disk, with a new key; a format 1 store that had lost a disk | Nothing lost |
| 120 repairs, moves and restores under a running `serve` | The commands' answers each time |
| 64 collectors on eight hosts, listed in order and shuffled, with one down or emptied | 42 reading commands, none unsure or changed |
| Open MPI 4.1 and MPICH 4.0: ASan, a lost preload, one rank without it, and no key. TSan under Open MPI; a static and a renamed MPICH | As the manual says. MPICH crashes under TSan alone too. |
| 17,000 sets of ranks | The recording stopped with its reason, and the program went on. |
| 11,000 repeated, damaged and other runs' datagrams | No harm to a healthy run, and a stopped node was named on time. |
| A node started again in its place, three times | Refused, and the run failed naming it. |
| Another user opening a rank's timeline | Refused |

## Leads

- 64 idle collectors that share hosts took all of four cores, and 0.9 at 1593be0. They now ask each peer four times a second.
- With 65,531 communicators at once, healthy collectors left an `.undelivered` file in two of two runs. 20,000 passed.
  Open MPI makes no more, so the limit of 65,535 was not reached.
- By the code, a reader that cannot write also presumes a second copy once any slot has added entries.
- By the code, a repair that is killed between its two renames leaves the slot with only its `.old-*` file, which the next repair does not read.
- A one-machine store that is repaired under another host name reads "3 on 2 hosts".
- Not tried: Open MPI 5, MPICH 5, Intel MPI, the standard ABI, Darshan, mpiP, EZTrace, Slurm, NFS, Lustre, and a real loss of power.
