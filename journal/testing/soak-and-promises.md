# A soak, and the promises at scale

A model that had written none of the code did this, on four to eight cores of a machine that was busy with builds. Hosts were network namespaces. Nothing was run again to make it pass.

## What fell short

- **Memory is not flat everywhere.** A job's collector and `lastin serve` grew all through the soak. [See below](#memory).
- **A paused agent holds records** for as long as it is paused, so the slowest 1% from trigger to saved took 3 s or more.
- **The soak ended with status 1.** Its last fault paused a collector over the job's end, so `verify` found that copy `behind`. Two copies were whole, as promised, and `verify --repair` made three in 11 s.
  The soak asked for more than is promised. It now repairs only if the job ended in a collector's fault or within a second of one, and one copy is `behind`.

## The soak

`python3 -m tests.history.soak FOLDER PROGRAM`, at 3a2fc9d. The program was MITgcm's baroclinic gyre, 62 x 62 x 15, unmodified, without its NetCDF and diagnostics packages. It made 120,000 steps in 48 minutes on four ranks, each a host of its own,
with MPI over TCP and the job's own collectors. Ranks, lastin and twelve readers shared four cores. Every 20 s a random agent or collector was killed, or paused for 0.2 to 5 s.

| Promise | Result |
| --- | --- |
| The model keeps its bits | All 2,127 data files, and every line of its monitor, equal those of a run without lastin. |
| Every generation is saved, or dropped with its reason | 7,316,067 are saved and 4 dropped, as `overwritten`, at two pauses of an agent of over 4 s. The run without lastin counted 7,316,071 allreduces and barriers. |
| Steps have the model's numbers | The last is 120,000. |
| Answers are in order, never change, and are never `pending` once final | It held for every line of ten readers, and for both followers' 7.3 million. |
| One fault costs no answer | All 92,782 had status 0. |

From trigger to saved is until a follower had printed the record. The trigger's time is lastin's own, since the model logs none.

| Trigger to saved, in ms | Faults | p50 | p99 | Longest |
| --- | --- | --- | --- | --- |
| All | 144 | 315 | 3,046 | 5,130 |
| Away from faults | | 308 | 541 | 668 |
| Around a killed collector | 26 | 301 | 537 | 606 |
| Around a paused collector | 42 | 283 | 532 | 635 |
| Around a killed agent | 25 | 329 | 1,051 | 1,148 |
| Around a paused agent | 51 | 412 | 4,315 | 5,130 |

| Answers, in ms | p50 | p99 | Longest |
| --- | --- | --- | --- |
| All | 34 | 446 | 1,420 |
| One generation by HTTP | 4 | 37 | 136 |
| `why` | 45 | 174 | 332 |
| `status` | 55 | 233 | 371 |
| `runs` | 187 | 846 | 1,420 |

The soak's judge was given a changed record, a skipped one, a `pending` after `saved`, and a follower that differs. It objected to each.

### Memory

Resident MB, as the median of each sixth of the longest life of such a process.

| Process | By sixths | Most of any |
| --- | --- | --- |
| A rank | 34.4, 34.6, 34.6, 34.6, 34.6, 34.6 | 35.1 |
| A job's collector | 12.1, 14.0, 16.4, 16.5, 16.5, 18.6 | 18.7 |
| `lastin serve` | 34.6, 44.1, 55.7, 66.2, 74.5, 89.3 | 94.0 |
| An agent, over 320 s | 27.2, 32.4, 36.1, 43.9, 44.2, 44.9 | 58.7 |
| Launcher, keeper, standby, warden | Flat, at 1 to 7 | |

`AppendDisk` keeps each row's key in memory, so a job's collector grows with its file, here of 235 MB. A reader has the keys of all three files, which cost `why` only 4 MB more than on a small store.
A new server on the finished store took 43 MB after 2,000 requests, and 48 after 16,000. So most of the server's growth comes with a store that grows. The guess is that each of its threads rebuilds the keys in an arena of its own,
which then stays large.

The keys were later packed, from 147 bytes a row to under 24. That did not show in whole processes, whose rows are few and large. So it was taken out again.
These are private MB at the end of single runs of two ranks, read live, on a busy machine. The soak was not run again.

| Job | A collector, before | After | `lastin serve`, before | After |
| --- | --- | --- | --- | --- |
| 30 million generations of one communicator, in about 70 s | 12 | 12 | 22 | 25 |
| 3 million over 200 communicators, in about 160 s | 14 | 14 | 47 | 47 |

Collectors were all but flat in the second half of both, and the server in that of the first. In the second job it still grew. With one arena, or a lower `M_MMAP_THRESHOLD`,
it grew alike (to 29 and 31 MB against 30, over half that job). So there the arenas are not the cause. [It was the keys after all](../bugs/serve-grows-with-a-jobs-rows.md).

One host was spared all kills, so that its agent would live throughout. That was a wrong guess: a new epoch starts every agent anew. `--no-kills` was added for that.
With it, at e946922, a soak of 400 s and 19 pauses passed, with 2,023,777 generations saved and 3 dropped. The first host's agent rose in jumps to 62 MB, and had 59 for the last two minutes.
The other three crept from 17 MB to 21 or 22. So it is not shown that an agent's memory stays flat for hours.

## The promises

These are from the README and docs/guarantees.md. The numbers are cases that a check judged. None was violated.

- **Runtime** is `tests.history.thousand`: two runs of 1,000 processes on four hosts and eight cores, at 100 ms a step, with twelve readers. A collector was killed, emptied, paused, cut off and damaged, and then all three were killed for longer than the buffer lasts.
  Three nodes were paused, the root among them, a host was cut off, and a node was killed.
- **MPI** is `solver.c` on 16 ranks and eight hosts, with twelve readers. One collector was emptied and all were killed. Two agents and a rank were paused, and two agents and a rank were killed, each time with the writer among them.

| Promise | Check | Runtime | MPI |
| --- | --- | --- | --- |
| The last arriver is the true one, and ties are a set | `last_is_the_truth`, `last_rank_is_the_truth` | 455 | 12,569 |
| Barriers carry the answer | `subscribers_agree` | 974 | |
| It says what made that node late | `delays_are_the_cause`, `delayed_ranks_are_the_cause` | 35 | 9 |
| Saved means two disks | `saved_means_two_copies` | 4 | |
| A saved record survives, and is never `pending` again | `final_is_never_lost` | 26,766 | 10,493 |
| It never changes | `final_never_changes` | 23,033 | 43,261 |
| Generations come in order, with none skipped | `in_order_with_no_gap` | 4,833 | 2,437 |
| The application never waits | `application_never_waits`, `solver_never_waits` | 308 | 5,117 |
| Nothing is dropped without a fault that explains it | `dropped_only_past_the_buffer` | 487 | 5,636 |
| A record holds its chain | `chains_are_whole` | 1,548 | 17,018 |
| One collector's fault costs no answer | `one_fault_costs_no_answer` | 3,080 | 1,543 |
| With too few, status 3 comes in two seconds | `unsure_within_two_seconds` | 90 | 30 |
| An empty or damaged disk is made good | `three_copies_again` | 21 | 9 |
| `status` names a paused node or a cut in two seconds | `status_names_the_missing` | 13 | 2 |
| The record blames it | `record_blames_the_missing` | 141 | 1,251 |
| A death is told, and names only the dead | `death_is_reported`, `no_healthy_rank_is_accused` | 1,977 | 16 |
| Results keep their bits | `results_keep_their_bits` | | 90,174 |

`night.py` kills and pauses only lastin's own parts, and asks after each fault that a delay be named. It passed twice, on four cores:

| Hosts | Faults | Saved | Dropped | Saving again: median, longest |
| --- | --- | --- | --- | --- |
| 32, with `HOSTS` raised | 60 | 2,983 | 0 | 0.54 s, 2.32 s |
| 8, with `--solver` | 50 | 333,744 | 0 | 0.46 s, 0.95 s |

All four were recorded at e946922. They were recorded again with the work on speed merged in, up to c719834 and 48ffaa3, and again broke no promise.
The two nights then had 40 and 50 faults, dropped nothing, and saved again within 2.67 and 0.98 s.

## Earlier bugs

Their reproducers were all run against an install of 3a2fc9d. They hold, but for the four that [collector-restarts.md](collector-restarts.md#four-older-reproducers) explains, which stop where it says.
Those of MPI causes, hangs, coupled models and `delete` held at e946922 too.

## Not checked

The 2%, real machines, a loss of power, drifting clocks, MPICH, and 1,000 processes at 40 steps a second. The key, full and slow disks and `recover` were left to the usual schedules.
