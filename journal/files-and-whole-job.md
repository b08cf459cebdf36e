# A slow file, and the whole job

"Blocked in `read`" named no file, and a job that spent most of its time outside its steps read as only those. Of the options below, only the chosen ones were built.

## Which file

The watchdog already reads a blocked thread's system call from `/proc`, so it now takes the descriptor or path from its arguments. The agent cannot do that later, since by then the descriptor may be another file's.
It never calls `stat`, which would hang with the file system.

| A wrong path could come from | Guard |
| --- | --- |
| A loop that reuses the descriptor during the look | The thread's CPU clock must not move. An equal stack and arguments do not show that. |
| Another thread that reuses it during the call | A call keeps the file of its first sample. A swap before that sample is not seen. |
| Many brief calls on different files | A file needs two samples, and over half of the delay. |
| A file that the op always waits for | The op's usual blocking is taken off first. |
| Summed runs with different files | A cause keeps the file's share, and the ranking charges only that. |

Summaries hold no files, so `top --by file` reads every block that has a delay of 1 ms. It was not timed on a long run.

LAMMPS on two ranks dumped to a named pipe with a slow reader. The pipe was the only file named: for 394 ms in three generations, but for 283 ms in only two steps, although at least three were as slow. Seven more such runs never had a file in a generation and not in its step.
Made-up records did: a step sums an op's runs into one cause with one file, so two files, or a file and a sleep, left it under half. The ranking now divides such a cause by its generations.

Those runs show why slow dumps lacked a file in both. An op whose last two runs were long is expected to be long (`Deadline::turn`), and a blocked thread is not sampled while it is on time.
So 14 of 34 slow dumps had the right rank and op but no file, none of them among a job's first two. This is open. Sampling a seldom stretch from its start if it last slept should mend it, but was not tried.

## The whole job

Only a reader knows where steps begin, and the totals' windows are too coarse to cut there. So each agent keeps the runs that were the longest so far or have been the longest since, which hold the longest before and after any time.
A phase of many short ops therefore shows just one of them, or none.

The same LAMMPS job read 68 ms before `MPI_Init`, 537 ms of set-up, 1.9 s of steps and 18 ms after them: 2.6 s, where the whole command took 3.0 s. The launcher's own start and end are not seen, nor is work after `MPI_Finalize`.

Two guesses were wrong. A set-up of 800 ms that ended in `MPI_Bcast` was expected to read as set-up, but it lies in the first step, since a broadcast is no generation.
The profile now gives set-up what that step's first generation has beyond a whole usual step. It leaves the time that the chain has in ops of every step, so their delays stay in the step.
And after a rank was killed, another's 11 us was named for a phase of 1.7 s, so an op now needs 1% of its phase.
