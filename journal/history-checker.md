# The history checker

## The problem

The store's own tests were written with its code at hand, so they share its assumptions. The checker in
`tests/history/` was written from the documents alone. Its author read the source only after it had landed,
to write the sabotage patches.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What did the writer send? | `replay --truth`; a program on the public API | Both. `--truth` needs one clock and lacks the in-band winner. The witness also brackets each ready time between two clock readings, so a loaded machine leaves a case undecided instead of wrong. |
| When is it judged? | While reading; afterwards | Afterwards. One history can be judged again by a stricter check, and its faults can come from anywhere. |
| How is a host cut off? | A blackhole route; netem; a wrong neighbour entry | The neighbour entry. It is silent, works one way and for one pair, and needs no extra kernel module. The others were not built. |
| How is power lost on one machine? | A FUSE disk; a preloaded `fsync` that keeps a copy | The copy: 30 lines. It loses all unsynced writes, but tears none and does not model folders' syncs. |

## What it found

Each was in a run over three hosts, with six nodes and a fan-in of 2. All three are fixed.

1. With node 0 killed, the note and each pending reason blamed a survivor on another host ("node 2 exited with
   status 1"). Each launcher reported its own first exit, and the first note won.
2. With a host cut off, `status` named its combiner and not the node below that.
3. With a host that could send but not hear, the record blamed the healthy root that was sending to it.

No saved record was lost or changed. At 5a357af all six schedules hold at full length. The histories of 1,000
seeds of the store's simulator, a few commits earlier, hold too (8.8 million answers compared). At 77f693b
the six schedules held again, and so did 10,000 seeds.

## Sabotage

| Patch | Violations of the check that it names |
| --- | --- |
| Acknowledge before syncing | `final_is_never_lost`, 1,892 |
| One copy is saved | `saved_means_two_copies`, 2 |
| No catch-up | `three_copies_again`, 5 |
| Trust an empty disk | `final_is_never_lost`, 151 |
| Dropped after sending | `dropped_only_past_the_buffer`, 85 |
| `pending` in place of status 3 | `too_few_means_unsure`, 23 |
| A wrong winner | `last_is_the_truth`, 1 |
| Lists skip dropped generations | `in_order_with_no_gap`, 10 |

The first version missed two of the eight, and was made stricter.

- **No catch-up.** Every log had three copies again anyway. Readers copy what they find on one disk, and twelve
  of them read every log. The schedule now has a run that nobody reads until the end.
- **A wrong winner.** The check let `waited_on` differ from the truly last node if the record showed a hold-up.
  The broken combiner reported the whole wait as its own stall, and so excused itself. It waited on the late
  node in 11% of steps, and the check now asks for two thirds.

Nine later patches break the agent, shared memory, steps and a job's own collectors. All 17 are caught, 14 by a history and 3 by an end-to-end test.
Two first drafts were not. An agent that ignored a damaged timeline broke no promise, since its run timed out and still read `incomplete`. A ring between nodes
with no checksum passed both the history and the end-to-end test, whose scribbles seldom hit a datagram in flight. Only the ring's unit test catches that.

## Wrong guesses

- The shortest step in an outage looked like a figure that load could not move. It came out 39% over the calm
  one, most likely because a late observer makes the next step look short. A shared machine now compares
  medians, loosely, and the 2% is checked only where the history says that the machines were quiet.
- A 1.5 ms delay was expected to be the cause while 100 runs started at once. Ops of 0.5 ms then took up to
  16 ms, so the delay was ordinary jitter.

## On separate machines

At 36cd386 it ran on eight virtual machines: three collectors, three application hosts and two for readers and
controls. Collectors lost power (one, two, and all three within a second), were cut off either way, paused, and
given empty, old, damaged and full disks. Application nodes were paused and cut off, and one host lost power.

- All 26 checks that applied held, on 111,860 cases of `final_is_never_lost` among others.
- In outages, steps took 0.999 times as long as in calm, against the limit of 1.02. The root grew by 20 kB.
- Collectors counted as whole within 4 s of a fault's end. Two took 6 and 8 s, while a peer was still off.
- 100 runs on seven collectors held all 18 checks that applied.

The control failed: a store with "Acknowledge before syncing" lost nothing in the same losses of power, so
they proved nothing about syncing. Two more runs had only losses of power, three of all collectors each.

| Run | Control | Real store |
| --- | --- | --- |
| The control on machines of its own, in case its neighbour's syncs had saved it | Lost nothing, so that guess does not explain it | `subscribers_agree` violated, 1,970 of 4,244; the other 20 held |
| The same, with clocks set alike and a control that never syncs (`synchronous = OFF`) | `final_is_never_lost`, 17,483 of 41,900 | All 21 held |

The violation was "triggered before all had arrived", by at most 56 ms. The history declared that clocks agree
within 50 ms, and one host's had drifted: two minutes after that run began it measured 57 and 61 ms ahead of the other two.
The clocks were corrected, and the check and its 50 ms were left as they were.

So these losses of power do drop unsynced writes, and the real store loses nothing in them. They did not catch the patch, which
still syncs at checkpoints. Why is not established; the machines went down 0.3 s apart, and its log was short. Only the
one-machine `blackouts` schedule catches that patch.

## The second listing, at 2ec07e8

A second checker, who did not read the source either, listed the promises anew and then compared the lists. Missing
were MPI, rankings after disk faults, deletion, the node timeout, and how a run ends under `mpirun`.
`tests/history/PROMISES.md` now has 50 rows with a check, and 7 that a history cannot or does not check.

### What it found

| | Violation | Outcome |
| --- | --- | --- |
| 1 | With collectors frozen, MPI ranks left `MPI_Finalize` before rank 0 and exited with an error. `mpirun` killed rank 0 before it had written its file, and 1,515 of 15,401 generations were lost. | Fixed |
| 2 | The same with the runtime under `mpirun`. Writing the file after 0.3 s did not help: the kill came sooner. | Fixed: no node finishes first |
| 3 | At 30,000 allreduces a second, after the profilers were cut off for 3 s, 13,948 generations were saved with a folded chain. 26 injected delays among them had no cause. | Fixed: they are dropped |
| 4 | If the root is killed while too few collectors answer, the launcher's note is lost. No record is. | Not fixed. The manual now says so, and the check follows it. |

### The result

All 36 checks hold on one machine.

- All ten schedules hold, nine of them at full length (`endings` has one length). The MPI ones had 1.5 million
  generations, under Open MPI and MPICH.
- 3,000 seeds of the store's simulator hold, with 26 million answers compared.
- All eight sabotage patches are caught. None breaks the MPI adapter; its checks do fail on a history whose ranks
  are swapped or whose calls are shifted by one.

On eight machines, with packets of 1,500 bytes, three collectors lost power (singly, in turn and all at once), were
paused, cut off each way, and given empty, old, damaged and full disks. Application hosts were paused and cut off
each way, and one lost power. An MPI solver on one host recorded to the same collectors throughout.

- 32 checks applied, and 31 held, on 103,000 generations. `summaries_match_the_records` failed one case of twelve,
  because the recorder had not been told to read one barrier. Its count, 46, is what the witness saw triggered.
- With the declared 50 ms between clocks, the 30 ms delays decide nothing. The clocks were set alike and ended within
  14 ms, so the same history was also judged with 15 ms: `last_is_the_truth` and `delays_are_the_cause` held.
- The control, which never syncs, violated `final_is_never_lost` in 8,448 of 19,933 cases on the same machines.
- Not run: MPI ranks on several machines, and the crowd of 100 runs.

### Checks that were wrong

| Check | Why | Replaced by |
| --- | --- | --- |
| A pause is blamed in the longest record within 4 s of it. | That could be the next pause's record. | The window ends at the next fault. |
| A run is gone 3 s after it finishes. | `mpirun` alone stays 1 to 2 s after a rank's error. | Those 2 s are allowed only then. Every node must still be out in 3 s, and a second job ends with 0. |
| Every rank returns from `MPI_Finalize`. | Without lastin, `mpirun` killed one first in 14 of 48 loaded jobs that ended with an error. | All must in a job that ends with 0, and within half a second of each other. |

A blocking call's entry has no upper bound that the program can read. A library between the wrappers and MPI was
tried for that, but the wrappers do not call it. So every fourth allreduce is a non-blocking one, judged exactly.

## Again at 500830a

A third checker, who did not read the source, ran everything below once, after the fix for a leaf that was blamed for
its cut-off parent.

- On one machine all ten schedules hold, and with them all 36 checks.
- On eight machines, with the same faults and the missing barrier now read, all 32 checks that applied held, on 103,000
  generations. Clocks ended within 14 ms, and with 15 ms `last_is_the_truth` and `delays_are_the_cause` held too. The
  control violated `final_is_never_lost` in 8,867 of 20,096 cases.
- `record_blames_the_missing` held in 15 cases, but it had held before the fix too. The race has its own test in
  `tests/net/mesh_test.cpp`.
- Not repeated: the simulator's seeds and the sabotage patches.

Of the three replaced checks, the first is as strict as before. The other two are looser for a job that ends with an
error, and a second MPI job that ends with 0 makes up for that. The runtime under `mpirun` has no such job, so nothing
asks that its nodes all return from `finish()`, or that it is gone in 3 s. Here all three returned after 2.0 s, and
the job, which ends with an error, was gone after 4.3 s.

## At d279038

A fourth checker, who did not read the source, added two things and ran each once, on one loaded machine.

- `outages` now has a job under `mpirun` that ends with 0, and `every_node_finishes` asks that all its nodes return.
  With all collectors cut off they did after 2.0 s, and the job was gone after 2.3 s. All 24 checks that applied held.
- `c_api` puts a runtime on the C API through faults. Of 27 checks, `record_blames_the_missing` was violated, in one
  case of four: a paused combiner's 3 s were put down to the message of its healthy child.

That runtime dates messages in a thread that does nothing but read, as `docs/c-api.md` allows, and the thread is paused
with its process. `examples/threads` does the same, and blamed a healthy neighbour for 8 of 12 pauses. With
`LASTIN_TIME_UNKNOWN` it blamed the paused node for all 12.

## At 0b91fda

Another checker, who did not read the source, ran everything below once, on virtual machines.

### What it found

When the root's host is cut off, or cannot hear, for longer than `--node-timeout`, the store accuses a healthy node for
good. Every survivor is told of node 0, and so are readers at first. Then the root's own entries arrive, over the healed
network or by `recover`. Its dropped ranges and closing entry say "node 2 was silent for 3 s, as heard from node 0", and that
becomes the run's note. It happened in both runtimes. No saved record changed.

`death_is_reported` had passed this, because it took any node in a reason, the reporter included. It now takes the first, and
also reads the run's note. `lost_root` reproduces the fault on one machine, in three runs of three (3,386 of 3,425 cases).

### On one machine

All twelve older schedules hold with `--long`, on 1,971,236 generations, 17,355 reads and 83 faults. So do 2,000 seeds of the
store's simulator, with 17 million answers compared. `nodes`, `c_api`, `five_hosts`, `endings` and `mpi_ranks` also hold when
their histories are judged again with the changed checks.

### On nine machines

Three had collectors, one the readers, and five the runtime, the C API's guest and an MPICH job, side by side. Clocks were
slewed to the readers' machine. Each was measured within 2.5 ms of it, half the round trip included, and `slack_ns` was 3 ms.

| Faults | Generations | Reads | Checks that held |
| --- | --- | --- | --- |
| 14 of collectors: power (one, and twice all), kill, pause, cuts each way, empty disks, bad links, a slow disk | 130,839 | 5,652 | 25 of 29 |
| 26 of hosts and nodes: pauses, cuts each way of 5 and 1.5 s (inner, leaf and root), stops of 3 and 0.15 s, bad links | 92,911 | 9,219 | 25 of 27 |
| 10 deaths of a host, in both runtimes: deaf, mute, cut off, loss of power | 6,662 | 5,376 | 18 of 19, the fault above |

- `status_names_the_missing` held in 359 cases and `record_blames_the_missing` in 66. Under MPI, 6 of 15 cuts were put on a
  healthy rank's call, as the manual allows.
- Both MPICH jobs hung in `PMPI_Finalize`, with no frame of lastin's on the ranks' stacks, and were killed. That violates
  `exits_with_its_own_status` and `finalize_returns` in the first two rows. The job without lastin hung there too. So the end of
  an MPI job over several machines is unchecked.
- One `MPI_Allreduce` took 1.002 s on three of five ranks while no fault was in force, and its generation was unsaved after
  1.16 s. That violates `solver_never_waits` (1 of 90,700) and `saved_within_a_second` (1 of 2,254). The other two runs did not
  stall. One late TCP segment would explain it, but that is not established: 170,000 calls without lastin had no such stall.
  The ranks' own notes place it, though. Ranks 2 and 4 got their sum in a millisecond, so all five had passed lastin's wrapper and
  sent their share. Ranks 1 and 3, which swap sums in the last round, and rank 0, which rank 1 then serves, waited a second. The
  next generation's record puts 1.001 s between rank 0's entry into the library and its exit, where none of lastin's code runs.
- The first judging of the first row lacked the hung ranks' notes, and so failed two checks that need them.
- Not repeated: the sabotage patches, and the control that never syncs.

### Checks that were changed

| Check | Why | Now |
| --- | --- | --- |
| `results_keep_their_bits` | Without lastin, MPICH over TCP gave a survivor a wrong sum from a call that a killed rank never entered, in 2 of 4 kills. | Only those calls, and only under MPICH, are left out. |
| `record_blames_the_missing` | The manual puts a cut under MPI on the call that waited. | There the cause must be an MPI call with over half the cut as its excess, on any rank. |
| `solver_never_waits` | Lost packets hold up the library's own messages. | Steps during a `lossy` fault are excused. |

## At cbabfc3

Another checker, who did not read the source, ran everything below once, on virtual machines. No saved record was lost, changed or
wrong. The fix holds for one lost host of three or five.

### What it found

1. With two hosts, one that cannot hear gets the healthy one accused, in 8 runs of 8, in both runtimes. The healthy host's own nodes
   are told "node 0 was silent for 3 s, as heard from node 2, which may itself be cut off". If the root is among them, it stores that
   for good. `two_hosts` reproduces it on one machine: `death_is_reported`, 2,032 of 2,036.
2. Two hosts that are cut off together, and still hear each other, can accuse a healthy node with no word of doubt: in 12 runs of 18.
   In three the root was on that side, and the accusation became the stored reason and the run's note.
3. A host whose only neighbour is the lost one also waits 0.8 s longer. So three runs with `--node-timeout 3` outlived a cut of 3.7 s.
   The history calls that cut a death, so `death_is_reported` fails them. The next fault ended them.

`death_is_reported` also fails what the manual admits: a cut-off root of two hosts (4 runs), and a root whose two other hosts were lost
together (6 runs).

### On one machine

All thirteen older schedules hold with `--long`, on 1,964,384 generations, 18,154 reads and 86 faults. So do 2,000 seeds of the store's
simulator, with 17 million answers compared. Eleven of those histories also hold with the changed checks. `lost_root` and `five_hosts`
were recorded again for them, since the witnesses now write down their error, and hold too.

### On nine machines

The layout was as before, with packets of 1,500 bytes. Clocks were measured within 2.7 ms, and `slack_ns` was 3 ms.

| Faults | Generations | Reads | Checks that held |
| --- | --- | --- | --- |
| 14 of collectors: power (one, and twice all), kill, pause, cuts each way and of all, empty disks, a replaced machine, bad links | 155,892 | 7,492 | 27 of 29 |
| 15 of hosts: pauses, cuts each way (inner, leaf and root), bad links | 56,146 | 5,756 | 26 of 28 |
| 12 losses of hosts, each under 18 runs: cuts of 3.6 to 8 s, deaf, mute, a pause, power; and two hosts at once | 69,562 | 17,274 | 18 of 20 |

The runs of the last row list the machines in different orders, so one fault hits a root's, an inner and a leaf host, in both runtimes.

| Lost | Runs | Runs that fail `death_is_reported` |
| --- | --- | --- |
| One host of five | 90 | 0 |
| One of three | 36 | 1, which outlived its cut |
| One of two | 36 | 14: eight deaf, four admitted, two that outlived their cut |
| Two of five, by loss of power or cut off singly | 32 | 0 |
| Two of five, cut off together | 16 | 3 |
| Two of three | 6 | 6, admitted |

The runtime's nodes on a host that was cut off for 5 s or more failed after 3.8 to 4.1 s, with a timeout of 3 s.

The two checks that failed in each of the first two rows are `exits_with_its_own_status` and `finalize_returns`: both MPICH jobs hung in
`PMPI_Finalize`, and were killed. Short jobs on the same machines show that MPICH alone can do that, and that lastin makes it likely.

| Job of 1,000 steps | Jobs in which a rank hung |
| --- | --- |
| Without lastin | 0 of 7 |
| Without lastin, ranks entering `MPI_Finalize` 10 ms apart | 0 of 6 |
| Without lastin, after a sleep of 0.3 s and a barrier | 5 of 6 |
| With lastin | 6 of 6 |

Not repeated: the sabotage patches, the control that never syncs, a slow disk, and stops of single nodes on separate machines.

### Checks that were changed

| Check | Why | Now |
| --- | --- | --- |
| `results_keep_their_bits` | The exception was shown only over TCP, but applied to shared memory too. | It needs `mpi_over_tcp`. |
| `record_blames_the_missing` | Nothing passes during a cut, so one call waits for nearly all of it. | Under MPI the excess is nine tenths of the cut, not half. |
| `solver_never_waits` | A step that touched a fault was excused however long it hung. | It may outlast the fault by as long as it had waited, and a second. |
| `saved_within_a_second` | A generation that triggered during bad links was never timed. | It is timed from the end of that excuse. |
| `goes_on_after_bad_links` | Nor was a step of the runtime. | New: one triggers within 4 s. |
| `a_lost_host_doubts_itself` | Nothing judged what a cut-off host's own nodes are told. | New. Its first form asked all lost hosts to be sure if one was the root's, and failed 8 cases that the manual allows. It now asks that of the root's host. |

## At 28ae675

Another checker, who did not read the source, ran everything below once, on virtual machines. No saved record was lost, changed or
wrong. The pause before `MPI_Finalize` works on links that lose nothing.

### What it found

1. "A cut that heals in that time ends nothing" is not so. With `--node-timeout 3`, a cut of 3.4 s ended 15 runs of 18. A node that
   still hears another host does not wait, which ended all 10 runs on five hosts and 3 of 4 on three. On two hosts both runs of the
   runtime went on, and both of the C API ended with lastin's "silent for 3 s".
2. With 1% of packets lost, MPICH over TCP still hangs in `MPI_Finalize`, but less often than without lastin.
3. Losses of two hosts at once fail `death_is_reported` in 12 runs of 54, and `a_lost_host_doubts_itself` in 13, all of those in the
   split into two groups. The last two rows of the manual's table allow each case. The checks do not, and were left as they are.

### On one machine

All fourteen schedules hold with `--long`, on 1,860,318 generations, 20,869 reads and 98 faults. So do 2,000 seeds of the store's
simulator, with 17 million answers compared.

### On nine machines

The layout was as before. Clocks were measured within 1.5 ms, and `slack_ns` was 3 ms.

| Faults | Generations | Reads | Checks that held |
| --- | --- | --- | --- |
| 12 of collectors: power (one and all), kill, pauses, cuts each way and of all, empty disks, bad links | 95,288 | 5,286 | 29 of 29 |
| 12 of hosts: pauses, cuts of inner, leaf and root hosts, bad links | 40,092 | 4,613 | 28 of 28 |
| 9 losses of hosts, each under 18 runs: cut, deaf, mute, a cut of 3.4 s, a pause, power; three of two hosts at once | 48,544 | 13,745 | 22 of 24 |
| None, under 32 short MPICH jobs that were read afterwards | 14,080 | 64 | 17 of 17 |

All 108 runs that lost one host hold. The cut of 3.4 s was written down as a death where the run ended, and as bad links in the three
runs that went on. The runtime's cut-off nodes waited 0.8 to 1.1 s past the timeout. The MPICH jobs of the first two rows ended well.

| Jobs of five ranks that hung in `MPI_Finalize` | With lastin | Before the pause | Without lastin |
| --- | --- | --- | --- |
| Good links, 400 steps | 0 of 32 | 5 of 5 | 1 of 5 |
| 30 ms added each way, 12 steps | 0 of 8 | | 1 of 4 |
| 1% of packets lost, 20 steps | 9 of 42 | | 8 of 15 |

A job counts as hung if it was still there when its time was up, 4 to 11 s later. The five hangs with lastin whose stacks were taken
look like those without it: some ranks poll in UCX, and the rest are in `read`. Only the first cell's jobs were judged as a history.
Ranks met through a small PMI server, not Hydra.

Not repeated: the sabotage patches, the control that never syncs, a slow disk, a replaced machine, and stops of single nodes on
separate machines.

### The check for two hosts

`two_hosts` now has each host deaf, mute and both, in both runtimes. The runtime's nodes are told the same words when host 1 is deaf
as when host 0 is mute, so the old check asked for more than nodes can know from each other. The collectors do tell the two apart:
`status` said `waiting` in one and `root_silent` in the other.

The new `death_is_reported` is looser than the product needs. With the deaf host's history rewritten to accuse node 99, or to be sure
of node 2 with no doubt, it still held. `two_hosts_are_both_named` is new, fails both, and holds on what was recorded.

## After the recorder was rebuilt around the host

Another checker, who read the source only to place faults, reviewed every changed test, listed the promises anew, and added the
schedules `mpi_hosts`, `mpi_agents`, `mpi_lost_agents`, `sick_disks` and `repairs`.

### What it found

1. Status 3 took 4 s, not 2, if collectors froze or were cut off after a reader had heard from them.
2. A stopped agent kept `mpirun` from ending, although the ranks had left `MPI_Finalize` after 10 s and exited.
3. If a job's only agent was killed or stopped, nothing was said on standard error.
4. A path summary's property test had lost its repeated culprits. With them, a sum that straddled a generation's start kept a
   delay of 818 as 386, and admitted no loss.
5. With one page ruined on each of three disks, and every entry still whole on one, repair left 4 to 8 runs of 12 `pending` in 22
   tries of 24, and `verify` passed. Salvage leapt over whole rows, entries that had lost their log's row were never offered, and
   a log that nobody could fill was cut back. No other saved record was lost or changed.
6. Under MPI on a crowded machine, a cut of 2.8 s was charged to a healthy rank that waited for a message, as a `relay`: the
   many short times for which it yielded its core were summed.
7. A rank that was stopped inside a collective was `unknown`, and not named, in 1 stop of 32.
8. With the collectors frozen, `lastin mpi` stayed 1.3 s after its ranks, once it printed a summary at the end.
9. A folded chain listed one run twice, if it held two causes.

The sabotage patches were run again. One no longer compiled, and was brought up to date.

### On nine machines

At 98c2e84: three collectors, five hosts of two nodes, and one for the readers, with packets of 1,500 bytes. Each fault hit a run of
the runtime and one of the C API. Clocks were measured within 5 ms, and `slack_ns` was 6 ms.

| Faults | Generations | Reads | Checks that held |
| --- | --- | --- | --- |
| Collectors: power (one, and twice all), cuts each way. Cuts of 5 s: a host mute, one deaf, the root's host from the other four (4 times), two hosts together. | 12,218 | 4,535 | 28 of 28 |
| Past the timeout: the root's host from the other four (twice both ways, deaf, mute); two hosts at once (twice cut off, twice by loss of power, 0.3 s apart) | 3,328 | 3,553 | 21 of 21 |

No error, reason, note or `status` named a node. Not run there: MPI, which `mpi_hosts` spreads over network namespaces, and the
control that never syncs.

### Checks that were changed

| Check | Why | Now |
| --- | --- | --- |
| `chains_are_whole` | When causes became sums, a cause's time only had to lie in a range, open above. It also failed the split of one link into what all did and what one did. | `causes_are_their_links` asks for the exact sum and count, of every cause. Scope `all` is bounded only from above, and a rank's run may lack 250 us of stalls too short to be listed. |
| `record_blames_the_missing` | A cut under MPI could be put on any rank, and a pause on a kind that charges nobody. | The cut is `unknown`. The cause has nine tenths of the fault's length, and no cause on any barrier charges a healthy node with half of it. |
| `every_lost_host_is_named` | With the root's host lost, the root only had to name itself. | It names the far side. |
| `a_crash_loses_only_the_end` | A killed rank could cost a second of generations. | It costs none. |
| `delayed_ranks_are_the_cause` | A rank that lost its core during its delay of 3 ms had causes of 1.8 and 1.2 ms, rightly behind another's stall of 2 ms. | The delayed rank's causes may be summed. Nine tenths of undisturbed delays must still come first. |
| That, and `delays_are_the_cause` | With four processes to a core, the injected delays were within the jitter, and rightly no cause. | A miss is excused if the program's own clock shows a median deviation over a sixteenth of the delay. |

## A thousand histories side by side

One history in CI failed under ThreadSanitizer, and nothing showed why. So all schedules were run again and again under the three presets,
four to eight at once on virtual machines of eight cores. At c0cb9f7, 24 of 912 failed. After the changes below, 3 of 414 did.

### What it found

1. A sender that was paused between stamping a message and sending it read as a slow link ([blame-for-cuts.md](blame-for-cuts.md)). That was the failure in CI, in all likelihood: it was the only one of the product's in that round, and hit `nodes` five times.
2. Under the C API only the latest stop was remembered. A short one just after a long one made the messages that had lain unread a slow link.
3. A pause that held up two branches on its node was the cause of two generations, so `top` charged 19 s for 9.
4. A cause was taken out of a node's totals in proportion to time. Of two like nodes, each was charged up to 0.5 s of standing excess for the
   other's delays. Moving each cause to the slowest of its slices was tried first, and undercharged 3 of 235 culprits in `bench/culprits.py`, not 1.
   Now only what exceeds the node's surplus in a slice is moved.

The last two were found by a first form of the new `totals_charge_only_lost_time`. With no allowance it still failed half of the `crowd` histories, by under 2%
of the causes' sum, since totals are by the second. It allows 10%.

### Checks that were changed

| Check | Why | Now |
| --- | --- | --- |
| `one_fault_slows_no_read`, `application_never_waits` | The control was the whole history, or its first seconds, and the load changed. Commands and HTTP requests shared a median, which moved with their mix. | The same limits, against calm samples of the same kind on either side of the fault. |
| `solver_never_waits` | After a cut, a second TCP connection held up the next step until its own resend. | That step has the deadline that the first had. |
| `record_blames_the_missing` | One generation of the rare barrier held two nodes' pauses, and rightly charged both. | A node may also be charged with its own pauses within the generation. |
| `causes_are_their_links` | An op that was overdue before the generation began is charged only with the rest. Ops that seldom run are one cause, with no `op_id`. | The rest is computed from the chain. Such causes must fit in the time beyond the usual. |
| `last_rank_is_the_truth` | A rank that is held between its own clock reading and the library does enter last. On shared cores that was 6 calls in 7,500. | Cases in which the record shows the stall, or the call is the first, are counted apart, up to 3 and one in 1,000. |
| `delayed_ranks_are_the_cause` | A delay was over before another rank had left the call before. | That is excused, by the program's own clock, unless another rank's work is blamed. |
| That, and `delays_are_the_cause` | Jitter excused any cause. | The delay must be on its own node's link. Under MPI it is enough that no other rank's work has half of it. |
| `summaries_match_the_records` | Drift that a lagging baseline had put into a node's causes now goes to the op. | It adds back `drift_in_causes_ns`, which is the product's own word. |

A review found several of these looser than need be. Each limit below was tried on recorded histories, and catches a doctored one that passed before.

| Check | Added | The most in a right history |
| --- | --- | --- |
| `totals_charge_only_lost_time` | `drift_in_causes_ns` is not negative, and its sum fits in the ops' drift and the 10%. | 11% of that |
| `causes_are_their_links` | A cause with no link needs `usual_ns`, without which its bound says nothing. | |
| `solver_never_waits` | Only the first ten steps after a cut have its deadline. | The second step |
| `application_never_waits` | Steps take under 3 times as long as before the outage, so a lasting slowdown is not its own control. | 1.13 times |
| `one_fault_slows_no_read` | Likewise reads take under 0.5 s more than before the fault. | 0.26 s, on a crowded machine |
| `delayed_ranks_are_the_cause` | A head start alone excuses 2 delays and 2%. | 1 of 7 |
| `record_blames_the_missing` | A node is allowed half of the fault or 1.2 times its own pauses, not their sum. The bare pauses failed two right histories. | 1.004 times |

`--follow` readers have their leak check again. Their reports go into the history, since one that is killed during the check reports that.

### What is left

On a machine so crowded that a schedule takes twice its time, `status` may not finish a single call within a fault's window, and reads miss their
deadlines. The history then fails, as having judged nothing or as late.

## Three rare failures, made common

Repeating the schedules did not show them again: 66 of 66 held, under the three presets on twelve crowded cores. Each needed a schedule or a simulation of its own.

| Seen once or twice | How it was made to happen | Cause | After the change |
| --- | --- | --- | --- |
| A pause charged twice | 120 pauses of 0.2 s, mostly back to back: one generation of 62 ms had a cause of 303 ms. | A repeat was found only if it was the whole first cause of the very next generation. Here it was summed with a new stall. Each delay now has a place in time, and is compared with the latest 32 that were charged. | None in 120 |
| The stop of a whole host read `unknown` | Both ranks of a host and its agent, stopped 36 times: 22 were `unknown`. | Two ranks that are away alike cancel each other, because a library may sleep while it waits. That no longer holds if a signal stopped them and spared a peer. | None in 36 |
| Status 3 with at most one collector impaired | A simulated reader that stands still for 5 s before one of its requests: 4 of 12 places. Stopping 150 real readers of an idle store showed nothing. | The wait for a copy ran on the wall clock. It is needed only while a writer is busy. The history was not kept, so this fits it but is not proved to be its cause. | None of 12 |

An op that ran through a pause and for over a tenth longer keeps its whole excess, since its cause is the sum of its links. So the check still bounds only the totals' part
of a ranking, and not the causes' sum. A stop of both ends of one message is still `unknown`: no peer in that call was spared.

The crowd's busy runs have their delays of 1.5 ms again. `delays_are_the_cause` has since learnt to ask of a delay within the jitter only that it is on its node's link.

## Eight machines, before 0.2

Three collectors, four application hosts and one for the readers, under 18 faults of collectors, 13 passing ones of hosts and 24 fatal ones. No saved record was lost, changed or wrong.

| Found | Why no test had | What was done |
| --- | --- | --- |
| In 4 jobs of 10, a call site's generations had no `call` for the whole run, so `--step-at` miscounted | It takes several agents, and another host's word of an op before this one has named its site. No check asked for `call`. | Mended |
| After a host lost power, the note named only the ranks that had aborted because of it | On one machine a lost host sends no resets | The host is now named first |
| With two neighbours of one node stopped a second apart, the first is reported only as unreachable | No schedule stops two at different times | Left. The observer doubts its own socket once it hears nobody. Its word could stand if it went on hearing others for a while after the first fell silent. |
| A power cut of MPI hosts loses the last 3 to 14 generations of each barrier | | Left: their entries were only in those hosts' memory |

`causes_are_their_links` once failed on a right record, since it took all of an op's unusual runs on a rank for one cause, where runs that all ranks did alike are summed apart. The first
replacement let four made-up wrong records pass, and was tightened.
