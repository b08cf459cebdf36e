# mpich-hangs-in-finalize

Fixed. Found by a model testing 1593be0.

**How it showed.** MPICH 4.0 over TCP hung in `MPI_Finalize`, alone and with lastin, whose last messages change the odds.

**Cause,** read in MPICH 4.0.2 and 4.1.2. A rank flushes its UCX connections, and then waits in a barrier of the launcher's, in a plain
`read`. A flush over TCP needs the peer's answer. If A has sent to B and B not to A, B can be in that `read` before A asks.
4.2 moved the barrier. The pause of 50 ms only made the ranks ask at about the same time.

**Fix.** After lastin's last meeting, the library's `read` polls its UCX workers while it waits (`src/probe/mpi/ucx_parting.h`). The pause is gone.

| Jobs that hung, over loopback on four busy cores | Alone | 1593be0 | Now |
| --- | --- | --- | --- |
| MPICH 4.0.2, 5 ranks, halo exchanges and sums | 12 of 12 | 8 of 12 | 0 of 40 |
| MPICH 4.0.2, 8 ranks, one of them late to part | 6 of 6 | 6 of 6 | 0 of 12 |
| MPICH 5, as the first | 0 of 6 | | 0 of 12 |

It was not tried between machines, or with lost packets.

**Test.** `test_mpich_over_tcp_ends_though_a_rank_is_late_to_part` in `tests/e2e/test_mpi_start_and_end.py`. With five ranks the same program ended
even before the fix. With eight it always hung.

**Left.** A 4.0 or 4.1 that is built with another library's PMI client waits elsewhere, and is as it is alone. That was not tried.
Skipping the flush was rejected, since other transports need it to resend.
