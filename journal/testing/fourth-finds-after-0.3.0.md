# Testing the launcher, the store and the steps, and the fourth fixes after 0.3.0

Three models tested 359bbbf8 for 35 to 38 minutes each. They found 24 bugs that were not listed, about 13 an hour for each tester, as the time before.
Each has a page in [bugs/](../bugs).

## The probe, the launcher and agents: 8 finds

One hung a job, and two lost records. A lack of memory and a Slurm step were mocked.

Held: 12 storms on three hosts, with about 160 faults and 1.1 million generations; 49 jobs on five MPI libraries whose helpers were all killed near the end; 28 jobs with faults in `MPI_Init`; overload of up to 38 million generations.

Leads:
- Killing all helpers at 45,000 generations a second drops about 3,000. Killing only the agent drops none.
- When one host gives up in `MPI_Init`, or a keeper waits to restart, other agents say that hosts "cannot reach each other by UDP".
- In 3 of 16,000 generations `last` disagreed with the program's clock, on a crowded machine.
- Under MPICH in a mocked Slurm step, `quick_exit(4)` once gave status 9.

## The store and the runtime: 5 finds

Two lost saved records, and three named the wrong node.

Held: 1.9 million generations read under faults of collectors; 75 trials with read errors, and 75 with full disks; 7 runs of 0.3.0 through copy, `recover`, repair and the loss of each disk; 220 runs of the runtime with pauses or kills, and 50 of the C API.

Leads:
- A bad sector in a file's first page, or in its `-wal`, is not mended.
- A read error in one job's `run` or status file gives status 3 for every `--run NAME` in that store.
- A deletion or a note can be confirmed by two collectors of one host.

## Steps and rankings: 11 finds

All but one took only plain use. Most come of one thing: a generation is held only against those that end with the same op.

Held: about 99% of 1,500 delays in 36 random models on several hosts, 22 of them under faults; 2,200 live answers; 830 fuzzed commands.

Leads:
- Healthy ranks can read "always slow" in as few as 12 of 200 steps.
- One run had 97 ms of drift that the model lacks, after an agent's kill.
- The table of `top --by step` once had a line of 134 columns, on a crowded machine.

## The fixes

Two more models tested the fixes, for 31 and 35 minutes. They found six faults in them, and two older bugs. One of the six killed a job with no fault.
All six were mended, and testers saw five of those mends hold. That is again about one regression in four fixes.

MITgcm ran nine times, for 500 to 2,000 unmarked steps. Each count matched its own log, and all 136 stops of a rank had the right rank and size. For 66 the log fixed the step, which was right. Most others could be checked to one of two steps.

Leads:
- Periodic work of all ranks is often charged to a rank that is always slow, where a further call renames its op.
- After one leap of 100,000 in the marks, `top` counts too many steps.
- While `lastin-note` alone is stopped, `delete` refuses an ended run.
- `recover` trusts the hosts that a collector gives before it has caught up.
- `await_returning` would spin if `accept4` gave `EMFILE`. That was seen only with a prototype.

## The last check

A model that had written no fix checked recorded histories at 5b859131, for 12 minutes on a crowded machine. No saved record was lost or changed, none came out of order, and no job was harmed.
It found [one bug](../bugs/new-agent-saves-a-slow-step-with-no-cause.md).

| Load | Faults | Answers checked |
| --- | --- | --- |
| The runtime, 12 runs of 1,000 processes on four hosts | 57 pauses, 24 cuts, 6 kills and 82 faults of collectors | 374,000 |
| Open MPI and MPICH, 9 jobs on eight hosts | About 390 | 410,000 |

Five more MPI jobs passed their time limit, and have no verdict. These objections were not settled:
- A healthy rank was named for another host's pause while its own agent was killed. That did not recur in 90 tries.
- Three times a stop of the whole job was charged to one rank, each while an agent was cut off or kept running. `Peers::all_stopped` needs every peer to have been seen stopped.
- After outages of agents, eleven delays in a row had no cause in one job.
- In two of the runtime's six seeds, 151 causes named nodes with no injected fault. Compilers shared the cores, and no witness says whether those nodes stalled.

## What the whole gate then found

- One stored step of 0.3.0 had changed, since the fix for one rank's output also joined two parts of any late run. It now does so only for an op that the usual step lacks.
- Under ThreadSanitizer, the closing summary was cut at its limit of a second: its ranking takes 1 s there, and 0.06 s in the release build. A sanitized build no longer counts that work against the limit.
- The expected failure for `cause-and-link-differ-on-the-usual` passed in all three tries. The earlier reader gives the same answers on those stores, so the bug had only failed to show. A try now runs up to ten jobs, of which eight showed it on crowded cores.
- A timed test had too many void trials, in the 24 s in which I ran spinning processes and the linter on four cores beside it. Nothing was changed for that.
- In the next whole run, the new test of [slow-start-says-recording-stopped](../bugs/slow-start-says-recording-stopped.md) failed by its own race. It and its fix were undone.
