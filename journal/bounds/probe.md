# The bounds of the MPI probe, the agent's process and the launchers

Each was read in the code, unless a test is named.

| Bound | Past it |
| --- | --- |
| `kMostForWholeStacks`, 8,192 sites or ops | A new call that is no generation is known by five frames, and the names of its ops end in `from any caller`. `test_an_op_says_so_if_its_callers_were_left_out` |
| `kMostForNewRegions`, 12,288 | New regions are called `other regions`. |
| `kMostForOtherCalls`, 14,848 | New ops are `other ops`, unless they end in a generation. `test_collectives_keep_their_names_after_odd_stacks` |
| `kMaxFullSites`, 15,872 places that call MPI | A new collective is in `unknown code`. Generations and last ranks are unchanged. |
| `kMaxIndexes`, 16,383 ops, modules or sets of ranks | Further ops are one op, which says so in its name. With more sets of ranks, recording stops with a line. |
| `kMaxStacks`, 8,192 a thread | The cache is emptied, and stacks are unwound again. |
| `kMostWords`, 160, and `kMostRecursiveSiblings`, 64 | Calls that differ only further out are one, and their ops say so likewise. |
| `regions_`, 64 nested regions | A deeper one's time goes to the 63rd, which holds it. |
| `kLanes`, 32 threads | A further thread's delay is `unknown`. `test_a_delay_of_the_128th_thread_has_a_cause` |
| `kMostCharacters`, 255 in a Python name | Its end is kept. |
| `kMostStandIns`, 256 different error handlers, or delete functions | A further handler stops the recording with a line. For a further delete function, a line says that its failure on the world is lost. `test_too_many_different_callbacks_are_reported` |
| `PollRun`, 8 places that poll in one run | A poll from a further place waited since the run began, so work before it reads `unknown`. |
| `kEntriesWithRequests`, 2,048 | A hung wait for an older request may lead nowhere. The answer then says that the records do not tell who held the job up. |
| `kMostKeys`, `kMostWorkers` | They are Open MPI's and MPICH's own limits. |
| `kMaxCalledRanks`, 1,024 | The roll is called in a folder. |
| `kMostTimers` and `kMostSampledThreads`, 512, and `kMostWorkersInALook`, 4 | Further threads are not sampled in that look. The delay and its op stand, with fewer stacks. |
| `kMostLentBytes`, 8 MB | A handler with `SA_ONSTACK` that needs more, on a thread with no signal stack of its own, meets a guard page. |
| `kMostUnwoundFrames`, `kMostGuesses` | The stack is not taken for whole. |
| `kMostUnread`, `kMostSkipped` | Generations read `dropped`, or recording stops with a line. |
| `kMostNamedLinks`, 8 | The line says how many more there are. |
| `kMaxStrangers`, 32 | The oldest caller is dropped, and calls again. |
| `kMaxAddressTableBytes`, 128 MB | The link is refused, and the run does not start. |

## Leads

| Lead | Outcome |
| --- | --- |
| A small `ulimit -s` under MPICH | [Fixed](../bugs/small-stack-limit-kills-job.md) |
| The 32 bits of hash in the names of communicators made from groups | They have 64 now, since two alike would be one barrier. |
| An inherited, blocked SIGCHLD | [Fixed](../bugs/blocked-sigchld-hangs-launcher.md) |
| Two MPICH jobs in one `LASTIN_JOB_DIR` | [Fixed](../bugs/two-mpich-jobs-swap-ranks.md) |
| `pthread_cancel` | Fixed [in the C API](../bugs/cancelled-thread-aborts.md) and [in the probe](../bugs/cancelled-thread-hangs-job.md) |
| A collective in a callback on only some ranks | It counts like any other: `test_a_program_may_communicate_from_the_callbacks_of_finalize`, where rank 0 makes its part outside. |
| The SIGURG handler has no stack of its own | [Fixed](../bugs/signal-stacks-kill-job.md) |
