# How close the end-to-end tests come to failing

Several tests had each failed once beside stalls. A model logged both sides of every inequality in the tests' assertions, about 200 of them.
Most untimed files ran once in the release build and once under ThreadSanitizer, and the lighter MPI files about five times, on eight cores of a saturated machine.
A real-time thread took a core for 2 to 47 ms, four to twelve times a second. In some runs the ranks also overslept, or spun in a signal handler, for up to 50 ms.
`test_mpi_waits.py`, `test_mpi_edges.py`, `test_history.py`, `test_replay.py` and `test_full_size.py` were not measured.

Most small margins are safe, since a stall can only widen them: a sleep of 400 ms is never under 360. The others follow.

## Mended in the product

| Test | Cause | Now |
| --- | --- | --- |
| A communicator made in every step: 24 to 31 MB, of 30 | A heap profile put 14 to 17 MB in the bindings of freed communicators, and in their redo log. They were kept for 13 checkpoints, which should span three quarters of a ring. But checkpoints are paced, so a busy agent's spanned nearly the whole run. | A checkpoint goes once no successor could begin at it, and the log is written within a long turn. 16 to 18 MB, or up to 21 after a stop of 100 ms. The two changes were not measured apart. |
| Steps that a halo tells: about one failure in five runs on two cores | All 120 steps are one generation. A rank's 18 to 42 short pauses added up to half of the delay, so two causes fitted, and the step read `unknown`. | The chain says when a cause's worst run was, and a cause that lies in the step rules out the others. Each failure's store then named rank 1. Beyond 256 links it stays `unknown`. |
| A solver's further iterations: 141 and 143 ms, where they cost about 218 | A region's last run takes no time, so further iterations also lengthen its mean run. That third was left to the nodes' totals, which include waits for a core, and a starved start hid it. | What the runs grew by on the path is charged too, less what the totals have charged. Two kept stores went from 143 and 163 ms to 208 and 228. |

## Tests that took the injected delay for the truth

Without a stall their limits are the same, to within the steps' jitter. Nobody else has checked these yet.

| Test | What a right record showed | The witness |
| --- | --- | --- |
| `is_the_fault` in `test_mpi_steps.py` | 269 ms for a delay of 300. The steps before were starved, so that step was only 269 ms over the usual. | When each rank ended each step's work |
| Other ranks' charges in `test_mpi_accounts.py` | 1.5 s of pauses | Each rank's stretches of over 1 ms off its core, beyond its sleeps |
| Drift on all ranks | 5.1 s against 4.0 | The sum of each step's slowest rank, and no longer the largest of the ranks' sums |
| An output of many short ops | 57 to 72 ms unexplained, which the signal handler had spent inside calls | Records that took over 2 ms |

`called-step-loses-an-eighth.patch` is caught by the first, and `rare-phase-is-one-ranks.patch` by the second. The other two have no patch.
`test_a_reader_names_the_call_and_asks_by_time` did not fail in about 80 runs. The first row is from another test of the same program and check.

## A slow link between ranks that share cores: not mended

The throttled link is charged 91 to 99% of its cost on eight cores, and the test asks for half. With four ranks on two cores, three of 22 runs gave 40 to 44%.
A transfer counts less the time for which each end was off its core, and the two times are added although they may overlap. Nothing is left, the link is acquitted,
and after two acquittals nobody asks for 250 ms, and then for twice as long.

The model tried counting such a wait as unsure where a host had just been blamed. That gained nothing: in 14 runs each, the median was 86% against 97%, and the worst 0% against 44%.
The remedy is probably to take the union of the ends' absences, which needs their times and not only their sums.

## Still thin

| Check | Measured | It fails if |
| --- | --- | --- |
| A reader answers within 2 s with two collectors stopped | 1.50 to 1.64 s | One command stalls for 0.4 s |
| Load balance over 0.9, in `test_spells_and_ranges.py` | 0.97 at worst | One rank loses about 0.4 s of 1.7 |
| Nine tenths of a delay, in `test_c_api.py` and `test_examples.py` | Over 99% | Probably, a peer stalls for 40 to 50 ms in that very op |
| The state of an OpenMP thread, in `test_mpi_states.py` | 9 misses in 74 on shared cores, which read `runnable` | The thread has only about half of a core |
| At most a fifth of the trials void, in `test_mpi_causes.py` | Without the real-time thread, under 2% in 39 cases. Seven cases in a row had 5 to 26%, and two of those failed. | Probably, other programs take its cores |
| A full queue under MPICH, at 99% | No miss in 520, but 32 in 4,000 beside the real-time thread. The three that were read had `unknown` in `MPI_Send`. | Ranks often lose their cores |

With `LASTIN_SEEDS=100`, `SlowLink.PackingIsNone` named a link in two healthy jobs, which is mended. `SlowLink.ItsHostIsNamed` still misses 6 of 400, where it allows 4. [slow-links.md](../slow-links.md) traces both.
