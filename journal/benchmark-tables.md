# Full tables of the benchmarks

The manual gives one figure for each measure. These are the tables behind them, with their comparisons to earlier versions, as they stood before 0.3.0.
[benchmark-notes.md](benchmark-notes.md#which-version-gave-each-figure) says which version gave each: "now" and "today" mean that one. "Baseline" is commit `cdbbfc1`.
The hardware is as in [the manual](../docs/benchmarks.md).

## MPICH's own hang in `MPI_Finalize`

Short jobs of MPICH 4.0.2 over TCP, on one machine's loopback. [The journal](bugs/mpich-hangs-in-finalize.md) has the cause.

| Jobs that hung | Without lastin | With it |
| --- | --- | --- |
| Five ranks | 12 of 12 | 0 of 40 |
| Eight, one of them late to part | 6 of 6 | 0 of 12 |

## Stopped ranks

    /usr/bin/python3 -m bench.mpi.stops
    /usr/bin/python3 -m bench.mpi.stops --steps 0 --order 3000 --gap 0 --stops 16

Debian's programs, with a random rank stopped for 50 ms: about three times a second, or with the second command once a run, since
HPCC's generations can be long. A stop is named if it is a generation's cause with at least half its length.

| Program | Generations, all saved | Named, stopped inside MPI | Named, stopped outside | The others |
| --- | --- | --- | --- | --- |
| LAMMPS | 10,570 | 7 of 7 | 93 of 93 | |
| HPCC | 11,800 | 9 of 19 | 14 of 22 | 11 shared a generation with a stop that was named, 6 delayed nothing, and 1 was named for its end |
| HPCC, once a run, second machine | 56,058 | 3 of 4 | 12 of 12 | 1 delayed nothing |

What a stop delayed is judged by the program's own clock. In longer series about one of HPCC's
stops in 45 is missed outright. Both programs' results equal those of a plain run, except HPCC's count of tolerated RandomAccess
errors, which varies between plain runs too.

## Gains in coupled models

    /usr/bin/python3 -m bench.mpi.gains

Generated models of 3 to 7 ranks, whose work is sleep, run for 2 to 4 s on 4 cores of a busy machine. Each is recorded, and then run plainly with its slow rank mended or
one component's work taken away. A promise holds if it is within a fifth of that gain, or within 2% of the run. The control mends nothing.

| Components | Gains of ranks | Of components | Control |
| --- | --- | --- | --- |
| Side by side | 9 of 10 | 24 of 24 | 10 of 10 |
| In sequence | 9 of 10 | 24 of 24 | 10 of 10 |
| Output server | 10 of 10 | 18 of 20 | 9 of 10 |

## Hangs

    /usr/bin/python3 -m bench.mpi.hangs --runs 48 --first-seed 100 --at-once 3

Generated programs of six ranks on three namespace hosts, in which one rank sleeps, spins or is stopped for good. Three jobs shared three cores.
The time runs from the hang until `lastin status` has named that rank alone.

| Beside the model | Hung rank named | Seconds, median and range | Healthy runs that named a rank |
| --- | --- | --- | --- |
| Nothing | 36 of 36 | 1.39 (1.11 to 1.64) | 0 of 12 |
| A component that goes on | 36 of 36 | 1.30 (1.11 to 1.71) | 0 of 12 |
| Servers that poll | 36 of 36 | 1.28 (1.11 to 1.64) | 0 of 12 |
| Ranks that always wait | 36 of 36 | 1.45 (1.05 to 1.69) | 0 of 12 |
| A listener and a heartbeat thread in each rank | 36 of 36 | 1.25 (1.07 to 1.64) | 0 of 12 |

In the simulator, `LASTIN_SEEDS=1000 build/bin/query_test --gtest_filter='Hang.*'` names the rank within 2 s in all of 2,000 hangs, and none in 2,000 healthy jobs.

## Slowdown and bytes

    /usr/bin/python3 -m bench.mpi.overhead --beside 'NAME=COMMAND' --step-line PATTERN -- PROGRAM

Each rank is bound to its cores, and the launcher, the agent and the collectors are confined to the ranks' cores. The solver is conjugate
gradients with a halo exchange for every two allreduces. LAMMPS melts 32,000 atoms, and GROMACS runs 21,000 atoms of water on 4 ranks of 2 threads.
ROMS runs a small upwelling case on tiles of 8 by 8 cells, with 750,000 MPI calls a second a rank. Runs last 3 to 6 s. Nothing was dropped, and results kept
their bits (GROMACS's were not compared). The machine is a Zen 5.

Whole runs differ too much to show the cost: in three rounds of the solver, lastin read -32 to 10% and a second plain run -14 to -1%. So a profiled and a plain job take
turns of 0.4 s on the same cores, each stopped while the other runs. Slowdowns are medians and ranges of three such pairs, or four for the first row, in percent.

| Program | Generations a second | lastin | 0.1.0 | TALP | Control |
| --- | --- | --- | --- | --- | --- |
| Solver, 8 ranks | 42,000 | 6.1 (-0.3 to 11.2) | 33.0 (31.8 to 36.4) | 3.1 (1.5 to 3.7) | -0.6 (-1.2 to 0.0) |
| Solver, 32 ranks | 102,000 | 10.6 (9.1 to 12.4) | 75.7 (69.7 to 77.8) | 5.0 (-0.5 to 13.1) | 0.1 (-0.1 to 6.3) |
| ROMS, 8 ranks | 860 | 13.3 (12.7 to 14.9) | 35.4 (31.8 to 39.9) | 9.3 (6.5 to 10.2) | -2.7 (-3.2 to -0.7) |
| The same by whole runs | 1,050 | 14.6 (5.7 to 38.4) | 34.3 (27.0 to 34.8) | 3.9 (0.8 to 16.8) | 3.3 (-1.9 to 10.7) |
| ROMS, 32 ranks | 660 | 18.7 (18.6 to 20.2) | | | 1.9 (-0.3 to 2.5) |
| LAMMPS, 8 ranks | 280 | 4.4 (2.8 to 5.4) | | 2.6 (1.0 to 3.1) | -0.1 (-1.1 to 0.4) |
| GROMACS, 4 ranks | 310 | 4.3 (0.9 to 5.3) | | -4.5 (-5.3 to 4.7) | 0.0 (-2.5 to 2.2) |

The benchmark sizes the solver for 50,000 generations a second from short trial runs, which the machine's noise put out in both rows.

Two parts are measured by themselves. Switched on and off within a run, the solver's wrappers cost 2.4 to 2.9 points more than the control in medians of three runs, on 8 ranks and on 32,
and TALP's 3.2 to 6.2. lastin's own threads are timed by the kernel's context switches. A hold is a time for which they keep
one core. Memory includes a rank's share of the agent.

| Program | CPU time, of one core | Some core taken | Holds, ms: 99%, longest | Bytes a generation | MB a rank |
| --- | --- | --- | --- | --- | --- |
| Solver, 8 ranks | 5.6% | 3.3% | 1.3, 2.7 | 4.9 | 5.0, and 6.9 in a run of 6 s |
| Solver, 32 ranks | 8.2% | 6.1% | 1.9, 4.2 | 4.9 | 3.4 |
| ROMS, 8 ranks | 8.0% | 6.8% | 2.3, 20 | 183 | 7.9 |
| ROMS, 32 ranks | 12.6% | 10.0% | 2.6, 25 | 234 | 5.6 |
| LAMMPS | 6.2% | 3.7% | 1.0, 3.6 | 333 | 4.5 |
| GROMACS | 4.6% | 3.1% | 1.4, 4.0 | 156 | 6.4 |

**The goal of 2% is missed**, and TALP, which keeps only totals, costs less. Also missed are 1% for LAMMPS and GROMACS, 1 ms for the longest hold, and 6 MB a rank in three of these runs.
The solver's 8 bytes a generation are met. Runs this short include start-up. The search for the main loop keeps up to 24 MB of generations, more than these runs reach.

`tests/e2e/test_mpi_cost.py` holds the counts that no noise moves: 220 instructions in the wrapper of a solver's call, and 1,750 in the agent for a generation of 8 ranks on a noisy machine.
[journal/agent.md](agent.md) has the profile and the floors.

## Slowdown with each rank as a host

    LASTIN_TRANSPORT=udp /usr/bin/python3 -m bench.mpi.overhead --turn-rounds 3 --rounds 0 --steps 0 --md-steps 0 --beside ''

The same solver in turns, but each rank has an agent of its own, and the agents talk by UDP. All eight share the ranks' cores with the collectors. MPI itself still
uses shared memory. The machine is an older EPYC, of family 25, and the commit is `30e440d`. The slowdown is the median and range of three runs, in percent, and
each run is the median of three pairs. Every generation was saved, and results kept their bits.

| Program | Generations a second | lastin | Control |
| --- | --- | --- | --- |
| Solver, 8 ranks as 8 hosts | 54,000 | 20.6 (19.2 to 20.9) | -3.1 (-4.5 to -0.1) |

These runs called the benchmark's timing in turns alone, with one size of solver for all. [The journal](cost-of-the-fixes.md) has that script and each pair.
The figure depends on the machine: one unchanged build read 6 points more on a busier host.

## Where the time went

`bench/culprits.py build/bin/lastin --first-seed 2000 --seeds 1000` simulates random workloads with spikes, several delays at once, graded
imbalance, slow spells, a slow component, rare output and drift, and then each again with one culprit mended. Those seeds were not used in tuning.

| Check | Result |
| --- | --- |
| Culprits whose gain was more than their "up to", by over 2% and 0.1 ms | 8 of 3,469. In those that were looked at, all of the op's nodes were slow, or the node was no slower than the average one. The worst gained 80 ms of 6.9 s, and had no row. |
| The same where half the nodes or more are slow, with `--fault most --first-seed 6000 --seeds 100` | 6 of 1,537 |
| A culprit with half as much gain again as any other ranks first | 826 of 833. Drift of all nodes counts as first if its cost exceeds every node's `gain_ns`. |
| A node that is 1% slow among 4,096, under ten times that jitter | First in `top` after 1,500 steps, at 75 times the only other row. After 600 it is first in `profile --by node`, but not in `top`. |
| The same workloads with no fault | No culprit and no slow step, in 12,000 steps of 30 seeds |
| Slow steps of a healthy MPI program: 8 ms of work and 21 allreduces, 4 ranks on 8 cores | 2 of 1,000, one of them the first |
| Slow steps of ROMS, with no core to spare | 29 of 1,000. lastin itself is the cause of 15, and ranks' pauses of 11. |
| The profile's rows against the true elapsed time | Within 0.001% |
| Totals of the reference night, with six ops on the path and three replicas, from `record_test` | 45 MB |

One run each against others' figures, on a shared machine. TALP's is a second run of the same input.

| Program | Figure | lastin | Its own timers | TALP |
| --- | --- | --- | --- | --- |
| LAMMPS, 4 ranks, a third of the box empty | Load balance | 61.0% | 60.5% | 58% |
| | Imbalance of forces and neighbour lists | 1.33 s | 1.33 s | |
| | Parallel efficiency | 58.3% | 56.0% | 56% |
| ROMS upwelling, 8 ranks, 16 x 32 x 16 | Load balance | 97% | None by rank | 91% |
| | Parallel efficiency | 49% | 32%, as they count packing halos as communication | 51% |
| The same, 160 x 320 x 16 | Parallel efficiency | 74% | 69% | |

## Who was last

    /usr/bin/python3 -m bench.accuracy

On 1,000 processes with `--transport udp` and clocks off by up to 50 us and 20 ppm, two random nodes end a known gap
apart. A generation is left out if the machine missed the gap by more than a quarter (or 0.5 us).
"Tree order" is `waited_on`. "Largest timestamp" reads the true times through clocks with the same
spread of errors.

| Gap, us | Scored, of 1,000 | In `last` | First in `ready_last` | Alone there | Mean set size | Largest timestamp | Tree order |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1,000 | 100% | 52.9% | 0% | 2.00 | 52.2% | 51.9% |
| 2 | 997 | 100% | 100% | 0.7% | 1.99 | 50.9% | 52.9% |
| 5 | 1,000 | 100% | 100% | 53.5% | 1.47 | 52.1% | 56.2% |
| 10 | 999 | 100% | 100% | 100% | 1.00 | 49.4% | 60.6% |
| 20 | 999 | 100% | 100% | 100% | 1.00 | 53.7% | 67.2% |
| 50 | 999 | 100% | 100% | 100% | 1.00 | 52.9% | 84% |
| 200 | 1,000 | 100% | 100% | 100% | 1.00 | 59.4% | 99.8% |

The median error bound was 2.5 us. On a host that often takes the machine's cores away, 97.5% were first at 2 us, and 93.4% alone at 10.

    /usr/bin/python3 -m bench.accuracy --transport auto --nodes 4 --step-us 4000 --gaps-us 0 0.5 2 4 5

| Gap on one clock, us | Scored, of 1,000 | In `last` | First in `ready_last` | Alone there | Both there |
| --- | --- | --- | --- | --- | --- |
| 0 | 940 | 100% | 57.9% | 0% | 100% |
| 0.5 | 939 | 100% | 93.2% | 0% | 100% |
| 2 | 944 | 100% | 100% | 0.1% | 99.8% |
| 4 | 928 | 100% | 100% | 99.4% | 0.5% |
| 5 | 932 | 100% | 99.8% | 99.8% | 0.1% |

The truth is the driver's reading of another clock, just before the op returns. The machine was loaded.

Between two network namespaces whose device gives no transmit stamps (a macvlan), with one node on each and a step of 20 ms in
`lastin replay --hosts`, the median `error_ns` of the far node was 8.2 us.

## Slowdown

    /usr/bin/python3 -m bench.overhead

Each round runs the workload with profiling off, on, and off again as a control, in rotating order. The slowdown is the mean over the rounds, in percent, with
Student's 95% interval. A probe confirms that the kernel stamps no packets during the runs with profiling off. Every generation was saved. Runs last 0.5 to 2 s,
so a cost at start-up weighs more than it would in a night. **The goal of 2% is missed in every row, at least by its worst graph.**

corrin, over UDP. 0.1.0's figures are of three runs, and so are today's with 16 nodes.

| Case | Now | 0.1.0 | Controls |
| --- | --- | --- | --- |
| `--case 1000,sleep,40 --rounds 5 --seconds 2` | 2.9 (2.1 to 3.7) | 1.6, 1.5 and 1.2 | -0.4 to 0.4 |
| `--case 16,spin,4000 --rounds 6 --seconds 1` | 4.9, 6.1 and 5.8, within 1 to 5.4 | 4.8, 6.7 and 3.2 | -1.5 to 1.9 |

Five graphs that were drawn after the tuning, `--graphs 201 202 203 204 205`, in three or four rounds each. The controls lay between -1.3 and 2.2.
One graph is left out of the third row, since its control read 4.1.

| Case | Best graph | Worst graph |
| --- | --- | --- |
| 1,000 processes at 40 steps a second, `--transport udp` | 2.0 (1.4 to 2.6) | 7.9 (3.5 to 12.3) |
| The same with four workers | 2.5 (0.9 to 4.2) | 11.9 (-1.8 to 25.7) |
| The same as one host, with one worker | 1.5 (1.2 to 1.8) | 6.3 (3.2 to 9.5) |
| 16 spinning at 4,000 a second, as one host | 4.7 (-0.4 to 9.9) | 7.3 (1.7 to 12.9) |

With a core a node, 0.1.0 cost 0.08% at 40 steps a second and 0.33% at 400. [journal/runtime-speed.md](runtime-speed.md) has its profiles.

    build/bin/op_cost --benchmark_repetitions=3

| An empty op in 0.1.0, ns | Profiling off | On | Added, against an aim of 50 |
| --- | --- | --- | --- |
| Alone | 189 (176 to 194) | 268 (224 to 273) | 79 |
| Waiting for the previous op's event | 322 (302 to 325) | 370 (351 to 386) | 48 |

    lastin run -n 1 -- build/bin/c_api_cost

| The C API, on one node | Small, ns | Large, ns |
| --- | --- | --- |
| Reporting an op, with its two clock readings: of 1 name, of 10,000 | 287 (286 to 289) | 393 (386 to 439) |
| The same from threads that do nothing else, for each call of any: 4 threads, 16 | 908 (902 to 944) | 2,700 (2,693 to 2,849) |
| A send and its receipt: a record of 23 bytes, one of 216 with eight delays | 273 (271 to 276) | 390 (365 to 399) |
| An op, its arrival and the trigger: 1 barrier, 100 in turn | 2,696 (2,494 to 2,700) | 4,713 (3,960 to 5,366) |

These are medians and ranges of three runs.

    python3 -m journal.alternatives.compare build RELEASE/build BASELINE/build

| Profiled step in us: median and range of three runs in turn | Now | 0.1.0 | Baseline |
| --- | --- | --- | --- |
| corrin, 1,000 sleeping | 31,659 (31,383 to 32,417) | 32,207 (31,286 to 32,486) | 34,134 (33,072 to 34,648) |
| corrin, 16 spinning, 4,000/s | 365 (357 to 367) | 353 (330 to 357) | 462 (385 to 726) |
| Empty steps, 16 nodes | 12 (12 to 14) | 45 (44 to 48) | 72 (64 to 77) |
| Empty steps, 1,000 nodes | 2,272 (2,209 to 2,347) | 2,154 (2,085 to 2,165) | 2,693 (2,661 to 2,833) |
| A path of 2,000 links | 23,922 (23,382 to 24,222) | 40,572 (40,564 to 42,825) | 52,524 (51,002 to 53,209) |

corrin's workloads have `clocks`, so they go by UDP. The others now use shared memory.

## Barrier speed

    /usr/bin/python3 -m bench.barrier

A loop that arrives and blocks for the trigger, profiled and saved, with `--transport udp`, against a loop of `MPI_Barrier`
in Open MPI 4.1.4 over TCP, in turn on the same cores.

| Processes | Open MPI, us | 0.1.0, us | Times faster | Profile off, us | Aim |
| --- | --- | --- | --- | --- | --- |
| 16 | 49 (48 to 49) | 45 (43 to 48) | 1.09 | 41 | 1: met |
| 256 | 1,038 (978 to 1,104) | 472 (445 to 482) | 2.20 | 382 | 2: met |
| 1,000 | 11,856 (11,399 to 12,463) | 2,588 (2,531 to 2,778) | 4.58 | 2,134 | 2: met |

With `--transport auto` both use shared memory. On a slower machine, where UDP takes 68 us, 16 processes then take 16.4 us (15.0 to 16.8), and 9.9 with profiling off,
against Open MPI's 2.3 (2.2 to 2.4). So the aim of half its speed is missed. In one run each, 256 took 452 us against 275, and 1,000 took 3,895 us,
where Open MPI gave no result. [journal/host-runtime.md](host-runtime.md) has more sizes.

## Lost datagrams

`lastin replay --json` of one sleeping op of 3 ms and a barrier, on 24 nodes, with and without 0.1% of datagrams lost. The target is a mean
step at most 20% longer, and the aim 5%.

| Where, and how they are lost | Without loss, ms | With loss, ms | Longer by |
| --- | --- | --- | --- |
| `--simulate --link-us 20`, by `loss_percent` | 3.20 | 3.22 | 0.7% |
| 12 cores of a busy machine, by a preloaded `send`; 7 runs of each in turn | 3.9 (3.7 to 4.4) | 4.2 (3.8 to 5.0) | 7% |
| 24 machines 2 ms apart, by their network, with `--profile off`; 5 and 4 runs | 9.6 (9.3 to 10.6) | 10.4 (10.2 to 11.6) | 8% |

The target is met. The aim is met only in the simulator, though the other two ranges overlap.
[journal/resending.md](resending.md) has the alternatives.

## Start-up, memory, disk and time to an answer

    /usr/bin/python3 -m bench.costs

| corrin on 1,000 processes | 0.1.0 | Aim |
| --- | --- | --- |
| Start-up | 0.27 s (0.24 to 0.32) | 3 s |
| A node's memory with profiling off | 0.75 MB | |
| With it on, early and late in 2,400 steps | 3.05 MB, 3.34 MB (3.76 at most) | 4 MB more |
| A replica's bytes a generation, the store's fixed pages included | 102 | 150 |
| Trigger to saved and read, p50 and p99 | 109 ms, 176 ms | p99 250 ms |

Memory stops growing once the rings have gone round. `tests/e2e` checks that over 300,000 generations.

## Reading commands

    /usr/bin/python3 -m bench.reading

`fill_night` writes made-up records of 4,096 nodes through the real shipper, in batches of four, with
a cause in every step and a delay in one of twenty. Each command is then timed as a whole process, with
no collector running. `--even` puts a delay into every step, on any node, which is the worst case for the
summaries.

| On 864,000 generations | Measured |
| --- | --- |
| `runs`, `barriers`, `why` | 5 ms |
| `why`, cold | 11 ms, 340 kB read |
| `top` by step, node, host or op; `compare` | 8 to 19 ms |
| `top --by step --limit 1000` | 125 ms |
| `list --json`; with `--chains` | 1,698,000 and 572,000 generations/s |
| `export --format csv` | 1,545,000 generations/s |

## The steps of a long MPI run

    /usr/bin/python3 -m bench.long_runs --stores DIR

Both stores hold made-up records that went through the real shipper and collectors. The solver has 8 ranks and 374 generations a step. The reference night has 4,096 ranks
with 100 ops each, and 864,000 steps that all have a chain and a cause. Filling takes 11 GB and a quarter of an hour of CPU time, so `DIR` keeps the stores.
Each command is timed as a whole process, with the store in the page cache, on 3 cores of a machine that other work kept busy.

| Seconds, and in brackets those of CPU time | Target | A billion generations | 20 million | The reference night |
| --- | --- | --- | --- | --- |
| `why step N`, with no index | 0.2 | 0.21 (0.21); 0.32 at the run's end | 0.13 (0.13) | 0.07 (0.04) |
| The first `top`, which makes the index | 30; 2 for the night | 96 (179) | 1.6 (2.9) | 7.1 (12.0) |
| The same for twelve readers at once | | | 2.5 | 6.4 |
| `top --by step` after that | 1 | 0.22 | 0.09 | 0.22 |
| `top --by rank` | 1 | 0.33 | 0.17 | 1.9 |
| `top --by op` | 1 | 0.33 | 0.18 | 1.9 |
| `profile` | | 0.18 | 0.10 | 1.2 |

Figures are medians, but the billion's rankings were run once. The index's CPU time grows in proportion to the run, and is spread over up to 16 cores.
The night's rankings by rank and by op miss their target: one thread reads and judges all ranks' totals.

## Viewer and HTTP API

    /usr/bin/python3 -m bench.viewer

Each store holds a synthetic run on 4,096 nodes from `fill_night`, with its files in the page cache.
Each column is one run. Three are folders, and the last is three standing collectors. Times are in ms.

| Generations | Target | 2,400 | 864,000 | 8,640,000 | 864,000 on collectors |
| --- | --- | --- | --- | --- | --- |
| One generation, twelve readers: median / p99 / worst | p99 10 | 0.5 / 1.4 / 5 | 0.5 / 1.5 / 4 | 0.6 / 1.9 / 6 | 0.8 / 1.8 / 4 |
| The same over 2 s, a collector killed midway | p99 100 | | | | 0.8 / 2.1 / 16 |
| First picture in a fresh Chromium | 1,000 | 161 | 155 | 175 | 161 |
| Overview: median / worst | 200 | 0.9 / 4 | 3.0 / 7 | 3.1 / 8 | 4.8 / 9 |
| Top 50 steps | 200 | 0.7 / 4 | 4.8 / 15 | 6.7 / 16 | 10.0 / 28 |
| Top nodes | 200 | 0.5 / 2 | 1.9 / 10 | 2.1 / 17 | 2.4 / 12 |
| Top hosts | 200 | 0.5 / 2 | 1.7 / 8 | 1.4 / 13 | 2.3 / 8 |
| Top ops | 200 | 0.4 / 1 | 1.6 / 6 | 1.3 / 14 | 2.2 / 8 |
| The always-slow node's worst 50 steps | 200 | 0.7 / 2 | 2.7 / 61 | 6.0 / 99 | 4.8 / 77 |
| An op's worst 50 steps | 200 | 0.6 / 2 | 2.5 / 51 | 9.3 / 71 | 4.9 / 91 |
| Heat map | | 0.7 / 2 | 2.7 / 46 | 6.6 / 38 | 5.9 / 89 |
| Compare | | 1.5 / 2 | 8.2 / 12 | 9.3 / 13 | 12.6 / 16 |
| Explanation | | 0.4 / 1 | 0.7 / 1 | 0.9 / 1 | 1.1 / 2 |
| Next slow step | | 0.7 / 1 | 2.2 / 4 | 3.0 / 5 | 4.5 / 7 |
| Those eleven routes, twelve readers: median / p99 / worst | | 1.0 / 5.0 / 33 | 2.4 / 53 / 87 | 3.9 / 92 / 160 | 3.7 / 78 / 89 |
| JSON lines, thousands a second | 500 | 452 | 1,248 | 972 | 593 |
| CSV, thousands a second | 500 | 604 | 1,513 | 1,207 | 597 |
| Server's peak memory, MB | 256 | 56 | 101 | 130 | 75 |

The twelve readers of one generation ask without a pause for 5 s, for Zipf-distributed keys, while
another run is written at 4,000 generations a second. Every answer is checked for its generation and
state, and the 20 most popular against `why`. The other routes are asked over 40 windows, from the
whole run down to about ten generations. The smallest store's streams last under 10 ms, connection
included. The memory figure covers all of this, and 72 connections that ask for the largest rankings
and pictures allowed.

    /usr/bin/python3 -m bench.slow_clients

One healthy client among others that do nothing, with the server limited to 1,024 open files and one download left unread.
Median and range of five runs, on four cores of a busy machine.

| Other clients | One generation, ms | Server's peak memory, MB |
| --- | --- | --- |
| 200 idle | 1.4 (1.1 to 2.3) | 12 |
| 3,000 idle | 46 (30 to 54) | 13 |
| 3,000 with an unfinished request | 41 (2.6 to 85) | 13 |
| 1,000 that never read | 134 (122 to 193) | 58 |

## Where the time went, and reports

Each route was asked about the whole run up to three times on eight cores, and the least is given, in ms. Reports are one run of `lastin report`.

| Store | `breakdown`, 48 columns | `profile` by op | `at` | `phases` | Report, s | Report, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Simulated: 4 nodes, 400 steps | 34 | 3 | | | 0.2 | 0.5 |
| ROMS: 8 ranks, 1,440 steps | 295 | 39 | 5 | 9 | 4.8 | 2.6 |
| Simulated: 8 nodes, 864,000 steps | 138 | 31 | 6 | | 1.2 | 0.8 |
| Simulated: 4,096 nodes, 3,000 steps | 523 | 125 | 4 | | 2.3 | 0.9 |
| An MPI solver: 2 ranks, 257,000 steps, 26 million generations | 314 | 27 | 7 | 9 | 8.1 | 2.7 |
| `fill_night`: 4,096 nodes, 864,000 steps | 256 | 15 | 6 | | 3.8 | 1.7 |

`fill_night` writes no totals, and neither did format 1. A profile of such a store comes from its summaries, which the collectors were
given time to finish. By node, one of format 1 reads every record.

## Collectors

    /usr/bin/python3 -m bench.collectors

Made-up records of the synthetic night go through real shippers to standing collectors, the n-th busiest
barrier getting 1/n of the busiest's share. Twelve threads read single generations meanwhile, mostly
recent ones, and at the end everything is read back. Every record that is read is checked. "To saved" runs
from the hand-over to the shipper until a reader sees the record as saved, for the three busiest and the
three quietest barriers. Times are p99 / longest, in ms. "MB" is one collector's resident memory.
Records/s counts the wait at the run's end too. This is a single run, on 32 cores that other work kept busy.

| Load | Records/s | To saved, busy | To saved, quiet | A read | MB |
| --- | --- | --- | --- | --- | --- |
| 40/s | 40 | 83 / 87 | - | 1.2 / 19 | 11 |
| 4,000/s | 3,995 | 86 / 94 | - | 2.0 / 9 | 25 |
| 200,000/s, 100 barriers | 197,612 | 125 / 186 | 126 / 161 | 5.0 / 74 | 40 |
| The same, one killed | 197,696 | 137 / 216 | 142 / 221 | 3.7 / 82 | 44 |
| The same, one frozen | 197,953 | 122 / 177 | 122 / 146 | 5.9 / 67 | 43 |
| Flat out, 100 barriers | 655,927 | 174 / 231 | 210 / 303 | - | 52 |
| 7 collectors, 100 runs, 1,000 barriers, 200,000/s | 176,676 | 280 / 1,258 | 268 / 1,295 | 15 / 1,073 | 47 |

    build/bin/fill_night --store night --generations 864000

That night, in batches of four as at 40 generations a second, takes 73 MB on each replica: 84 bytes a
generation, summaries and the engine's pages included.

    build/bin/store_sim --seeds 10000

No seed breaks a promise, over 222,000 faults (35,000 of them lost or damaged disks) and 1.6 million reads.

## One sick collector

Three virtual machines of one core each run a collector, and a fourth runs `store_load` and the commands, 2 ms away. The
host caps one collector's disk. The store holds 161 runs and 1,061 barriers. Before a restart the collector is killed and its
files are evicted from the page cache. `tests/e2e/test_collector_delays.py` checks the same on one machine.

| Case | Result |
| --- | --- |
| Restart at 100 IOPS, until `ready`; 132 MB | 0.7 s, three times |
| The same with 53 MB, after a large run was deleted | 1.1 s, three times |
| The same with another frozen, under 40 generations a second and a buffer of 100 | 1.5 s, and none dropped |
| Twelve readers under 4,000 records a second, one disk at 10 IOPS | p99 6.3 ms, longest 33 ms |
| The same, one collector frozen meanwhile | p99 5.4 ms, longest 30 ms |
| `lastin why` and `lastin barriers`, start to exit, with one frozen | 31 ms and 70 ms at most, of 10 |
| Two cut off: exit status 3 from `why`, `top` or `barriers`; `runs`; `status` | 1.5 s; 1.7 s; 1.8 s |

A start reads the catalogue, so it grows with the number of runs and barriers, though not with their generations.

## A solver's columns

    build/bin/fill_solver --store solver --rate 500000 --generations 10000000

Made-up generations of 8 ranks at 40 places, a fifth of them tied and one in 200 walked, go through the real shipper and
collectors for 20 s. Times are CPU time for one generation, the kernel's included, as medians of three runs. None was dropped.

| Generations a second | The shipper | Three collectors | Bytes on a replica |
| --- | --- | --- | --- |
| 500,000 | 110 ns | 284 ns | 3.8 |
| 50,000 | 148 ns | 527 ns | 3.9 |

The goal of 100 ns in all is missed. With 4,096 ranks and nine generations in ten tied, batches and summaries take 6.7 bytes
(`build/bin/codec_sizes`).

## Inside a job

    lastin mpi -- mpirun -n 4 env LASTIN_COLLECTORS_ON=elsewhere PROGRAM

The variable makes a job on one machine start its own collectors. Four ranks had eight cores and a local disk; no network file system was measured. CPU time
is the kernel's count for all three collectors' threads over 5 s. Figures are medians of three runs, which alternated with runs without the variable.

| Program | Generations a second | CPU time, of one core: in the job, the launcher's | Bytes a generation on a replica: in the job, the launcher's |
| --- | --- | --- | --- |
| `tests/mpi/programs/lockstep.c` | 900 | 3.6%, 4.6% | 61, 41 |
| `bench/mpi/cg.c`, 48 by 128 cells | 60,000 | 2.5%, 3.1% | 3.6, 3.9 |

On three hosts or more, no host bears more than one collector.

## 4,096 processes for 12,500 steps

    python3 -m bench.op_logs corrin.json --clock m0:7700 --run night FLAGS > log.I
    cat log.* | /usr/bin/python3 -m bench.held_up corrin.json --run night --collectors ... --key-file key

Two runs of over four minutes on 32 machines. The workload has the ops of `corrin.py --nodes 4096 --steps 12500 --rate 150`, and the delays of `--rate 40`, which are 2 to 15 ms.
One collector was killed after 160 s, and stayed down. The judge is each process's own log, with clocks aligned to 1.5 ms. A delay held its step up if the true
path goes through it, and all that does not depend on it arrived 1 ms earlier.

| Figure | First run | Second run |
| --- | --- | --- |
| Mean step, ms; 40 steps a second are met | 22.6 | 21.6 |
| Mean of each tenth of the run, ms | 21.0 to 24.6 | 20.0 to 22.7 |
| Time that the hypervisor took from the worst machine, by tenth | 6 to 18% | 3 to 9% |
| From the last arrival to the next op, ms: on the median node, on the last | 4.3, 7.8 | 4.0, 7.2 |
| Round trip meanwhile, ms: from the median machine, from the furthest | 2.1, 3.1 | 2.1, 2.9 |
| Saved, dropped | 12,500 and 0 | 12,500 and 0 |
| Delays that held their step up, of 625 | 215 | 240 |
| Of those: the cause, missed; 99% is met | 213 and 2 | 240 and 0 |
| `all_standing_ns` in `top`: the node that is always 1 ms slower, the runner-up | 20.0 s, 8.2 s | 20.5 s, 9.6 s |
| What that node cost, as it was seldom on the path | 24 ms | 50 ms |
| Median `error_ns` | 0.9 ms | 0.9 ms |

The slow node's machine was itself slower than the median, by about 0.6 ms a run. The way to the next op takes two round trips' time, so the aim of one is missed.
[journal/tree-shape.md](tree-shape.md#between-hosts) compares trees.

## 256 MPI ranks

`bench/mpi/late_ranks.c` on 32 machines, with MPICH 4.0.2 over TCP and a rank on every core. The program's own clocks are the judge.

| Arguments | Figure | Result |
| --- | --- | --- |
| `1000 20000 30000` | Saved, dropped | 1,000 and 0 |
| | Delays of 30 ms: the cause, a further cause, missed | 239, 1 and 0 |
| `400 20000 30000` | Median `error_ns`: with the collectives, and in a build that uses UDP alone | 0.85 ms, 0.79 ms |
| `140 20000 0` | Slowdown of a step of 32 ms, in 50 alternating pairs with nothing dropped (95%) | 0.6% (-0.6 to 1.8) |
| | Their three series alone, of 18, 7 and 25 pairs | 0.7% ± 2.1, -3.7% ± 3.3, 1.7% ± 1.4 |
| | Profiled jobs that hung in `MPI_Finalize`, with all records saved, before lastin mended that | 7 of 51 |

The series disagree by more than chance allows, so under 2% is likely but not shown. The plain jobs left out `MPI_Finalize`, where [MPICH hangs by itself](#mpichs-own-hang-in-mpi_finalize).
Here a collective crosses the same tunnels as the agents' datagrams, and narrows nothing. [The simulator](#simulated-mpi-jobs) shows what it gains on a quick fabric.

## Slowdown over the machines

    /usr/bin/python3 -m bench.overhead --case 1000,sleep,40 --rounds 21 --seconds 4 FLAGS
    /usr/bin/python3 -m bench.overhead --case 128,spin,40 --rounds 21 --seconds 2 FLAGS
    /usr/bin/python3 -m bench.overhead --case 128,spin,400 --rounds 45 --seconds 0.5 FLAGS

The method is that of [Slowdown](#slowdown), and each row is one run of its command with 0.1.0. Spinning nodes are at most seven to a machine, which leaves a
core for the tunnel. All three collectors were up, every generation was saved, and no machine's probe found packet stamping with
profiling off.

| Nodes | Machines | Ops | Steps/s asked | Step off, ms (range of runs) | Slowdown (95%) | Control (95%) | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 16 | sleep | 40 | 32.6 (31.8 to 33.5) | +0.22% (-0.61 to +1.04) | +0.04% (-0.33 to +0.40) | 0.5%: met, but within the noise. Top under 2%: met |
| 128 | 19 | spin | 40 | 30.5 (30.0 to 31.1) | +0.73% (+0.11 to +1.36) | -0.35% (-0.84 to +0.14) | 0.5%: missed, but within the noise |
| 128 | 19 | spin | 400 | 8.1 (7.4 to 9.0) | +3.40% (+2.36 to +4.44) | -0.22% (-1.53 to +1.10) | 1%: missed |

The last row reaches only about 120 steps a second, with profiling on or off. Today's build, on noisier machines with a step of 9.8 ms, lost 1.1% there
(-1.6 to 3.8; control 0.7%) in 45 rounds. Where a profiled and a plain job took turns of 0.25 s it lost 0.4% (-0.7 to 1.6), though then the kernel stamps the packets of both.
Profiling adds 4% to a machine's datagrams, and triples their bytes. [journal/reference-size.md](reference-size.md#spinning-nodes) has the search for the 3.4%.

## Simulated: right answers

    build/bin/sim_sweep --seeds 600

Random task graphs under loss, duplicates, reordering, pauses, cut-offs, slow links, wall-clock steps
and clocks off by up to 500 ppm, judged by [the oracle](../tests/README.md#the-oracle). The counts do not
depend on the machine. Every run ended cleanly and saved every generation.

| Nodes | Runs | Generations | Arrivals | Bounds checked | Links checked | Wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 2 to 16 | 200 | 503,200 | 3,167,325 | 3,087,198 | 3,664,653 | 0 |
| 17 to 256 | 200 | 484,096 | 41,106,979 | 54,773,504 | 5,055,320 | 0 |
| 257 to 4,096 | 200 | 113,502 | 103,184,851 | 143,916,770 | 1,191,213 | 0 |
| All | 600 | 1,100,798 | 147,459,155 | 201,777,472 | 9,911,186 | 0 |

## Simulated: rules for the last arriver

    build/bin/sim_rules

Two of 1,000 nodes end a known gap apart, 300 generations a column, with clocks off by up to 50 us
and 20 ppm. The share in which each rule names the later node, where each datagram takes 2 to 22 us:

| Rule | 0.5 us | 2 us | 5 us | 10 us | 20 us | 50 us | 200 us |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Largest timestamp | 51% | 48% | 56% | 54% | 52% | 58% | 72% |
| Tree order | 52% | 57% | 58% | 62% | 78% | 97% | 100% |
| Edge brackets: first in `ready_last` | 60% | 79% | 97% | 100% | 100% | 100% | 100% |
| alone in it | 0% | 0% | 0% | 0% | 4% | 91% | 100% |
| in it | 100% | 100% | 100% | 100% | 100% | 100% | 100% |

And where each direction of each link has a fixed latency of 2 to 22 us, with 5 us of jitter:

| Rule | 0.5 us | 2 us | 5 us | 10 us | 20 us | 50 us | 200 us |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Largest timestamp | 51% | 48% | 56% | 54% | 52% | 58% | 72% |
| Tree order | 52% | 51% | 58% | 60% | 66% | 96% | 100% |
| Edge brackets: first in `ready_last` | 52% | 57% | 69% | 85% | 97% | 100% | 100% |
| alone in it | 0% | 0% | 0% | 0% | 0% | 3% | 100% |
| in it | 100% | 100% | 100% | 100% | 100% | 100% | 100% |

## Simulated: the night

    /usr/bin/python3 -m bench.night
    /usr/bin/python3 -m bench.night --steps 1200 --graph corrin

Links take 100 us, rings hold 32 ops, and mimalloc is preloaded. The light graph is corrin with each
node's three ops merged into one, so it has no halo messages. Each row is a single run.
The whole night shared two of its cores with a build for its last third.

| Graph | Nodes | Generations, all saved | Took | Memory | Delays on the path, named | Delays hidden by slack, named |
| --- | --- | --- | --- | --- | --- | --- |
| Light | 4,096 | 864,000 | 43 minutes, 3.0 ms each | 221 MB | 41,173 of 41,173 | 0 of 1,426 |
| corrin | 4,096 | 1,200 | 10 s, 8.4 ms each | 275 MB | 53 of 53 | 0 of 3 |

The night left 291 bytes a generation on each replica, since over a thousand nodes often tied, at a bit a node.

## Simulated: 65,536 nodes

    for n in 16 256 4096 65536; do examples/corrin/corrin.py --nodes $n --steps 120 > c$n.json; done
    build/bin/sim_scale c16.json c256.json c4096.json c65536.json

Links take 20 us, and rings have their real size. Traffic is in and out together, start-up included.
Cells of three give the mean, the busiest node but the root, and the root.

| Nodes | Depth | Datagrams a step | Bytes a step | Mean heap, with the ring reserved | Bytes a record, unpacked |
| --- | --- | --- | --- | --- | --- |
| 16 | 2 | 13 / 22 / 21 | 1,778 / 3,433 / 3,102 | 1.25 MB | 105 |
| 256 | 5 | 13 / 29 / 35 | 1,761 / 4,364 / 5,166 | 1.18 MB | 106 |
| 4,096 | 6 | 13 / 40 / 36 | 1,788 / 6,515 / 5,830 | 1.17 MB | 110 |
| 65,536 | 6 | 13 / 67 / 62 | 1,887 / 11,428 / 10,684 | 1.17 MB | 113 |

At 65,536 nodes the root's heap peaks at 1.37 MB. [architecture.md](../docs/architecture.md#limits-of-scale) says what limits larger runs.

## Simulated: MPI jobs

`build/bin/sim_mpi_sweep` runs 360 random programs with 1 to 128 ranks to a host, and delays of 2 to 100 ms. In three runs of five,
datagrams are lost and agents are paused or cut off. In one of those an agent dies, or all ranks get SIGTERM. Only faults of agents
drop records.

| Saved | Dropped | One rank in `ready_last` | Median `error_ns` | Held up | Named | `unknown` | Wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,697,145 | 616 | 18% | 17.4 us | 31,917 | 31,915 | 2 | 0 |

Most runs are short, and links take up to 70 us, so these bounds are wide. In a longer run the program's own collectives narrow them.
This is `sim_mpi_scale --ranks-per-host 2 --link-us N`, with and without `--udp-only`: 512 hosts, whose allreduce takes 4 to 5 us.

| One way between agents | Median `error_ns`, from UDP alone | With the collectives |
| --- | --- | --- |
| 5 us | 29 us | 5.9 us |
| 20 us | 86 us | 5.9 us |
| 100 us | 393 us | 5.9 us |

`sim_mpi_scale --generations 50000 --hosts N` is a solver at 50,000 generations a second, with 128 ranks to a host. Cells of three give
the median agent, the busiest but the root, and the root. CPU time includes the simulated network, and no system call. To fit in
memory, all hosts share the timelines of 127 of their ranks. All hosts arrive within 4 us, so every generation is a tie of many.

| Ranks | An agent's CPU, us a generation | Its bytes a generation, in and out | Its heap, MB | The writer's batches, a generation |
| --- | --- | --- | --- | --- |
| 4,096 | 1.0 / 3.3 / 4.2 | 15 / 250 / 260 | 1.9 / 4.8 / 8.5 | 0.34 us, 6.2 bytes |
| 65,536 | 0.9 / 6.9 / 8.6 | 17 / 436 / 422 | 1.9 / 6.3 / 9.7 | 0.70 us, 8.5 bytes |

So an ordinary agent takes 5% of one of its host's 128 cores, and one with 16 children up to 43%. Real collectors, fed by
`fill_solver --rate 50000 --generations 500000 --ranks 65536 --tied-share 1`, take 0.9 us a generation each, or 5% of a core, and store 10 bytes.
The real shipper takes 0.5 us. These are single runs on a busy machine.

With `--start`, every rank has its own timeline. The job starts, makes one allreduce and ends. Or it also splits the world into a square
grid's rows and columns, and uses each once. Or it splits the world by host, and takes ten steps of 2 ms, with a sum on each host and one over all.

| Ranks | Start: CPU, ms | Heap, MB | The grid: CPU, ms | Heap, MB | By host: CPU, ms | Heap, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 4,096 | 1.2 / 1.5 / 3.1 | 0.2 / 0.2 / 0.2 | 2.7 / 5.8 / 11 | 0.4 / 0.8 / 1.4 | 3.3 / 4.2 / 8.7 | 0.6 / 0.7 / 1.0 |
| 16,384 | 1.3 / 2.3 / 4.6 | 0.2 / 0.2 / 0.2 | 5.4 / 15 / 26 | 0.8 / 1.5 / 2.9 | 3.1 / 6.9 / 13 | 0.6 / 0.9 / 1.4 |
| 65,536 | 1.4 / 3.6 / 11 | 0.2 / 0.3 / 0.4 | 7.9 / 26 / 54 | 1.1 / 3.3 / 4.2 | 3.3 / 11 / 39 | 0.6 / 1.6 / 3.4 |

That leaves out the exchange of addresses in `MPI_Init`, and the table of all ranks, which simulated agents share. Both grow in proportion
to the ranks. Walks that cross the same collective share one survey of the agents. Each still asks all of them for itself where a rank
has stalled inside that call, or where members leave it before others have entered, as in a broadcast.
