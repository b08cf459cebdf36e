# A node's memory crept

`test_a_node_writes_no_log_and_its_memory_is_flat` asks for one stretch of 300,000 generations, out of a million, in which a node grows by under 300 KB.
In one run of the gate its file failed. The message was lost, but that test's store held 1,018,299 generations, so it had run to its end.

Nothing leaked. heaptrack and the slots' free lists showed two bounded stores that fill only as fast as the machine stalls:

| What | Before | Now |
| --- | --- | --- |
| The root's list of charged runs, `RepeatedPauses::ops_` | A vector, cut back to 4,096 once it had passed 8,192. So it doubled once more, to 1 MB. | A deque of 4,096, or 256 KB |
| Slots of path summaries | A free list for every 32 bytes. A full summary drifts between 224 and 288, and each list came to hold a burst's worth: 1.3 MB were free after 900,000 generations. | One size above 160 bytes |

Flat stretches at the root, of 21, on five cores beside short MPI jobs: 0, 10 and 1 before, and 13, 19 and 18 now. The two changes were not measured apart.
A full summary now takes 32 to 96 bytes more. What that costs in time was not measured.

The test is unchanged. A wrong guess was the evicted outliers, which this graph hardly has.
