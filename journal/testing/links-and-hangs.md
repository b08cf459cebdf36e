# Trying to break slow links and hangs

By a model that wrote neither. Four Open MPI ranks ran on four namespace hosts, over TCP, each pinned to a core. Each of 120 steps had 5 ms of work,
100 KB to both neighbours, `MPI_Waitall` and a barrier. Rank 2, on n3, changed from step 61. The witness is the mean step by the program's own clock.
Each row is one run, unless it says otherwise.

| Rank 2 | Step before and after, ms | Link named |
| --- | --- | --- |
| Is throttled to 100 Mbit/s | 5.6, 22.3 | n3, rightly, for 966 ms of the 1.0 s lost |
| Does not change (two runs) | 5.7, 5.5 | None |
| Sends 8 MiB | 5.7, 14.7 | None. The loss is charged to no rank. |
| Posts 25 ms late | 5.7, 30.5 | None |
| Computes for 25 ms before it waits | 5.8, 30.5 | None |
| Computes between calls of `MPI_Testall` | 5.7, 20.7 | None |
| Is stopped for 25 ms at a time | 5.6, 16.9 | None |
| Shares its core with a busy thread | 5.5, 19.2 | None |
| Shares its core with rank 3 throughout | 10.9, 9.4 | None |
| Sends the same bytes as a strided type | 5.5, 6.6 | **Wrongly, in one run of three** |
| Receives them into a strided type | 5.7, 6.4 | **Wrongly, in two runs of three** |

## Packing reads as a slow link

The type was `MPI_Type_vector(100000, 1, 160, MPI_BYTE)`, and the network was healthy. For the sender, `top --by link` said to check n3's network interface.
For the receiver, it named n3 and n4, for 3% and 5% of the run. The likely reason, not confirmed, is that the library packs inside the call and on its core,
which counts as transfer, and that the excess of about a millisecond is near the threshold.

With `MPI_Type_vector(25000, 4, 640, MPI_BYTE)` from the first step, no link was named in two runs each way.

## Not tried

Hangs of a part of a job and `lastin watch`: the build with them would not install. So an idle output server, spare ranks and a long step that ends
remain unchecked. So do MPICH, several ranks a host, and real models.
