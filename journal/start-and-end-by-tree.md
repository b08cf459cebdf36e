# Starting and ending by a tree

## The problem

Over Open MPI's TCP, a job of 1,088 ranks with `ulimit -n 1024` hung under lastin. A tester also saw 1,024 ranks on 32 hosts, crowded onto two cores,
lose many seconds in `MPI_Init` and `MPI_Finalize`, and half as much again on each step.

## What was measured

The same crowd: 32 network namespaces of 32 ranks, Open MPI 4.1 over TCP, two cores. To fit, a rank sleeps 30 ms wherever it would yield or pause, so **one hop of
a message costs 30 ms or more**, and these figures magnify the number of hops. Each row is one run, timed on rank 0, while builds ran on the machine.
The order of the rows is clear, and their digits are not.

| | `MPI_Init` | `MPI_Finalize` | A step | Rank 0's files | CPU of `mpirun` and its daemons |
| --- | --- | --- | --- | --- | --- |
| Alone | 40.5 s | 3.3 s | 0.74 s | 32 | 8 s |
| Before | 82.0 s | 40.4 s | 1.01 s | 1,045 | 33 s |
| Start by a binomial tree | not timed | | | | 35 s |
| And the roll call in the store's folder | 57.5 s | 23.4 s | 1.07 s | 36 | 7 s |
| And a radix of 8, also for the end | 50.0 s | 10.6 s | 0.97 s | 45 | 7 s |

## Causes

- **Files.** Open MPI's `MPI_Gatherv` has every rank send to the root.
- **The roll call.** At up to 1,024 ranks it used the name service: rank 0 made 1,023 look-ups in a row, while all others polled the same server.
  That was 25 s of CPU. Above 64 ranks it now uses the store's folder, if the job has one.
- **Hops.** The start made about a dozen collectives, and the end a barrier and three non-blocking allreduces, each 10 to 20 hops deep. All but one at each end now go
  along one tree of radix 8 (`src/probe/mpi/rank_tree.h`), which is four hops deep. The library still duplicates the world, and carries the one meeting
  in which a rank may not take part itself.
- **Steps** do not belong to the start or the end. In the last row, 20 steps took 39 s of the two cores. Of those the 32 agents took 6.6 s, and the ranks'
  second threads, which alone take none and so are the 1,024 watchdogs, 4.0 s. That quarter matches the slowdown. On real hosts it is 1% of one core for an agent and 0.02% for a rank,
  and here two cores bear it for all. Both wake by the clock and not by the step, which is the thing to change.

## Wrong guess

I thought that 32 namespaces had filled the kernel's shared table of neighbours. Its count of overflows was 0. The second and fourth rows ran with fixed entries, and the others without.

## Not built

A tree of hosts' leaders only. A host's ranks would have to wait for each other through the agent, before it is known that one could be started. With ranks placed in blocks, the
lowest levels of this tree already stay within a host.

## Result

1,088 ranks with `ulimit -n 1024` end well, with 46 files on rank 0, for 33 alone. `test_rank_0_does_not_connect_to_every_rank` holds it at 24 ranks.
