# Collectors that restart, and the store's other changes

A model that had not written them tested 674ee73, with the installed programs as separate processes on four shared cores. Hosts were network namespaces.

## Promises, and what held

A runtime job and an MPI job recorded run after run, while twelve readers and a follower of each run asked by command and by HTTP. Every request and answer was kept, and judged afterwards:
what is saved or dropped never changes and is never lost; lists have no gap; `pending` is never said of what is saved; status 3 comes only with too few collectors; a drop has its true reason;
jobs keep their status; a run's state says how it ended; `recover` and `verify --repair` make three copies again.

| Store, for 65 s each | Faults | Generations read | Broken promises |
| --- | --- | --- | --- |
| Jobs' own collectors: up to all three killed, paused or cut off, and faults of nodes | 30 | 114,574 | 0 |
| One machine's: killed or paused | 25 | 124,027 | 0 |
| Standing: drawn also from full, empty, old and damaged disks, and losses of power | 19 | 124,138 | 0 |

A load that kills `verify --repair`, `recover` and `delete` half-way changed none of 476,000 answers in 30 s, after the fixes. A first try of 60 s had not ended at its limit of 110 s on a crowded machine, and why is not known.

Standing collectors of 0.2.0 took a run of each version through an outage. They were then replaced one by one, and an empty disk of each version caught up from the other's.
Both versions' readers printed the same bytes throughout, but for the two new fields.

## Time until saving resumes

From the kill until a follower had printed a generation that triggered after it. Two or three collectors were killed eight times, and then all of them in a loop for 7 s.

| Store | After one kill | After the loop |
| --- | --- | --- |
| A runtime job's, on four hosts | 0.18 to 0.26 s | 2.35 s |
| One machine's, under MPI | 0.22 to 0.44 s | [Not in the 17 s that were left](../bugs/dying-collectors-wait-a-minute.md) |
| The same, mended | 0.22 to 0.53 s | 0.21 s |
| An MPI job's, on four hosts, with the warden's longest pause cut from 3 s to 0.8 s | 0.17 to 0.44 s | 0.76 s |

## Fault tests that had been changed

| Change | Verdict |
| --- | --- |
| `store_sim` excuses an unsaved entry whose only copy was damaged | Needed, but too wide. With another collector restarted, the store sees just what it would had a saved entry lost its second disk, so the old demand for `pending` would force a wrong answer there. But the excuse also held with no restart, and skipped the count of copies. Both are mended, and a unit test holds the case with no restart. Counts and summaries of such a log are still not judged. |
| A killed job's folder may gain `.added-` files | As strict. A reader must copy a lone entry before it shows it. The bound is one file a log, and the other files' bound stands. |
| Six tests kill the warden first | As strict. The fault is what it was: a collector that stays dead. |
| A job that is killed whole loses its wardens too | Needed. On crowded cores a warden started a successor in 3 runs of 8, which lived for 2.4 s, so the job was rightly not yet `silent`. Just those runs failed, and had that collector's `.size` file. None of 16 did afterwards. |
| None, but a run can now be `silent` | Two tests that waited for any state but `open` had become weaker. They now refuse `silent` too. |

## Four older reproducers

Each stops at a premise that is gone, or takes the restart for the bug. With only that premise changed, each holds.

| Bug | Premise | Changed to | Our test |
| --- | --- | --- | --- |
| `refused-job-spoils-store` | A taken name is refused. That stopped requeued jobs. | The job runs, and ends at once: 0 of 40 stores spoilt | `test_disks_that_were_never_made_put_nothing_in_doubt` makes the bad state surely. |
| `status-shows-dead-collector-up` | A killed collector stays dead. It is truly `up` again. | Its warden is killed too | `test_each_job_shows_its_own_collectors` |
| `hosts-run-stays-open`, `damaged-addition-never-mended` | A kill leaves a file for `recover`. All is saved now. | The same | Ours were weaker. `test_a_job_that_ends_well_with_a_file_is_incomplete_and_can_be_made_whole` now does what both did. |

## Not tried

Kills aimed at `MPI_Finalize`; five standing collectors.
