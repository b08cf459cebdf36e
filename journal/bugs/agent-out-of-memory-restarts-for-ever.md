# agent-out-of-memory-restarts-for-ever

Fixed. Found by a model reading the fix of [quick-deaths-end-the-recording](quick-deaths-end-the-recording.md). It was not seen on a real lack of memory.

**How it would show.** The kernel kills an agent for lack of memory. Its successor reads the same backlog again and is killed too, ten times at once and then every 5 s for the rest of the job. Each time the kernel may take a rank instead.

**Cause.** All kills were taken alike, as saying nothing of the agent.

**Fix.** The keeper compares the kernel's count of such kills before and after. The first costs nothing. If another follows within a minute of the start, the successor skips the backlog, and waits twice as long as the last: 17 starts in a day, and not 7,000.
Giving up was not chosen, since the ranks' need may pass.

**Cost.** What is skipped reads `dropped`. The count is the whole machine's, so two kills within a minute that each fall beside another program's lack of memory are taken for the agent's own.

**Test.** `GoingOn.AnAgentThatKeepsRunningOutOfMemory*` in `tests/agent/going_on_test.cpp`. The reading of the count was tried once, with a file in place of `/proc/vmstat`: five kills were followed by pauses of 0, 1, 2, 4 and 8 s, and the run ended with nothing pending.
