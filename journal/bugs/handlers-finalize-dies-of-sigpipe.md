# handlers-finalize-dies-of-sigpipe

Open. Found by a model testing the fix of [regress-finalize-in-a-handler-costs-5-s](regress-finalize-in-a-handler-costs-5-s.md).

**How it shows.** Under Open MPI 5 over TCP, rank 0 of three finalizes in a handler that has interrupted `MPI_Recv`, and another comes 0.4 s later. Open MPI 4.1 did not die in 120 jobs.

| | Jobs | Died with status 141 | Hung |
| --- | --- | --- | --- |
| Alone | 280 | 0 | 4 |
| Before meetings were called off | 160 | 0 | 14 |
| Now | 400 | 28 | 8 |

So calling the meeting off has turned hangs into deaths, at about the same rate.

**Cause,** guessed from one stack. Rank 0 died in a send as the library closed a connection. It may never have taken a message of lastin's meeting, or a connection that was made for one, which its peer had reset by then.

**Why it is not fixed.** No fix was tried: it was found too late to test one. Blocking `SIGPIPE` around the library's `MPI_Finalize` after an interrupted call might do.

**Test.** None, since it shows in only one job of 14.
