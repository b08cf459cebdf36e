# A test of the fixes to the store and the MPI probe

A model read the changes from 1593be0 to 0aa981a in `src/store` and `src/probe/mpi`, and ran both builds as real
processes. The test was short, and the machine heavily loaded. All four finds are regressions: 1593be0 passes each.
They went to their fixers at once. Tried again, the last three pass, and the first still shows at 4eb4efc.

## Finds

| What happens at 0aa981a | Passes with | Cause, as read in the code |
| --- | --- | --- |
| Standing collectors are on two hosts, three of them or four. With one killed, runs that had three whole copies give status 3, and new ones may save nothing. So do barriers that 1593be0 placed badly on three hosts. | One collector on each of three hosts | Readers and writers no longer count two copies on one host. |
| A job's disk fills, and the job is killed. Its folder is then damaged for good: `runs` and `list` exit with 3, and `verify --repair` with 1, though no saved record is lost. So is such a folder of 1593be0. | Only the kill, or SIGTERM in its place | A torn last commit of a killed collector counts as harm, and all three are torn. 5057de2 mends it, and the next. |
| A job whose disk is full gets SIGTERM. Its run stays `open`, where it read `failed`. | Room on the disk | The note used to get the blocks of the status files, which now stay. |
| Under Open MPI, one rank's delete callback takes 7 s in `MPI_Finalize`. The job takes 34 s for 9, and reads `incomplete`. 949268a mends it. | 3 s, or MPICH | Ranks that had given up the meeting still completed it, so the slow one took its agent for hung. |

## What held

| Tried | Result |
| --- | --- |
| Stores of 1593be0: jobs on two and three hosts that ended, were stopped or were killed; a killed run on one machine; five standing collectors | All open with the same counts, and reading adds no file. The standing store's listings are the same bytes. |
| Five standing collectors under load and faults, and a shared folder with killed launchers, collectors, repairs and deletes, 25 s each | The checkers found nothing in 39,000 generations and 272,000 answers. |
| Twelve trials of damage to a job's files | No wrong answer. With the `run` file removed, one `top` gave status 3. |
| Open MPI and MPICH: inter-communicators, file I/O, windows, persistent collectives, user ops, short threads, `fork`, `MPI_Finalize` from `atexit`, and callbacks that communicate, fail or exit. Open MPI: spawning, refused calls. MPICH: sessions that outlive `MPI_Finalize` | No hang, and the right counts but for the second lead below |
| mpi4py with generators, coroutines, destructors, threads and callbacks | The right counts and frames |
| A random MPI program, healthy and with a killed agent | One of 1,182 last ranks differed from the program's log. That rank was short of a core, and the log is stamped before the call. |

## Leads

- A slow copy of a live job's folder, with rows older than their status files, now gives status 3, and repair cannot
  clear it. That copy does lack saved records, so this may be right.
- Under Open MPI, collectives in a delete callback of `MPI_COMM_WORLD` are not recorded, and nothing is said. It was so
  before, but docs/mpi-libraries.md now says that calls in callbacks are recorded inside `MPI_Finalize` too.
- Under Open MPI, a delete callback that fails on one rank adds 5 s to the job.
- Not tried: power loss in a commit of a job's collectors, which should tear their files as the full disk did; a killed
  job's folder that 1593be0 has repaired; rival roots under faults; any Python but 3.11; Fortran; a Hydra name server.
