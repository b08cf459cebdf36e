# background-reduce-blames-a-link

Fixed. Found by a model testing 535f446.

**How it showed.** Its trigger: on a healthy network, a model starts an `MPI_Ireduce` of a large field and goes on stepping. The library carries it on inside the halos' `MPI_Waitall`. An `MPI_Ibcast` did the same in one of two tries.
`top --by link` then puts 10 to 25% of the run on slow links, mostly with a host at fault, whom `top --by host` charges: "check its network interface". The same was seen with all hosts at 1 Gbit/s.
It showed in every run (5 of 5). `control` waits for the same reduction at once.

**Cause,** as read from the code of that commit: src/agent/links/message_log.cpp:61-90 and 202-214 count only sends as load, so src/agent/links/link_verdict.cpp:206 knows of no collective that is under way.

**Fix.** The probe notes the size of a nonblocking collective. One that is under way counts like a large message that shares the host's interface, so the call is not judged.

**Two regressions,** found by a model that tested the fix. The probe asked for the size of a type that the library ignores, on an intercommunicator's bystander, and MPICH aborted the job. And a collective of unknown size counted as large, so a tiny `MPI_Iallgather` hid every slow link. Gathers and scatters now have sizes, and an unknown one does not count.

**Cost.** A real slow link reads `unknown` beside such a collective. A wait of under 5 us does not say what it ended, so a collective that ends in one counts as under way for 8,192 entries. Noting it would put a look-up on the path of every brief wait.

**Test.** `SlowLink.IsNotJudgedBesideALargeNonblockingCollective`. The simulator does not model the shared library, so the job that first showed it was run again by hand.
