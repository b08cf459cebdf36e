# Notes on the benchmarks

What lay behind some figures in docs/benchmarks.md, as it was understood when they were measured.

## Causes on 1,000 processes

All 2,400 generations were saved. With 31 processes to a core the step takes 27.3 ms instead of 25, and
nodes queue for their cores. So a relay or a message is the cause in 70% of the other steps, and hides the
always-slow node's 1 ms. On slower machines about one delay in seven is overtaken.

## Who was last

No set had more than two nodes, and the median error bound was 2.5 us. The truly last node was in `ready_last` in
all 7,000. That can fail, up to once in a thousand on a host that often takes the machine's cores away: the driver reads
the true clock just before an op returns and the runtime reads its own just after, so an interrupt between the two
makes the other node the later one in the runtime's eyes. On such a host 97.5% were first at 2 us, and 93.4% alone at 10.

## Arrivals on one clock

The runtime's readings are compared exactly, and the truth is the driver's reading of another clock. An op ends when it has returned.
After a sleep, that return can itself take some tenths of a microsecond, so the driver fetches the code that it returns to beforehand.
Without that, 94% stand alone at 0.5 us. `--tie-us 1` counts all such pairs as ties.

## Slowdown of the runtime

[runtime-speed.md](runtime-speed.md#why-the-slowdown-at-1000-doubled-after-010) traces what has been added since 0.1.0. The notes below are of 0.1.0.

Every generation was saved. With 1,000 processes most machines read 1 to 2%. One read 4.0% (3.2 to 4.9), and so can others
while another program competes for memory bandwidth. So 2% is not assured at 31 processes to a core.

On the slower machines, with 31 sleeping nodes to a core, each wakes with cold caches and spends 8 us more a step, and those additions queue up. At 4,000
steps a second 2% is 6.8 us. The kernel's receive stamps take 3 of them, walks 2, and the ring, standings and brackets 4.
[journal/runtime-speed.md](runtime-speed.md) has the profiles.

## Barrier speed

On other machines the first two ratios have been as low as 1.00 and 1.82. Most of the time is the kernel's, in sends that a parent
makes one after another.

With `--transport auto` the benchmark once seemed to hang. Run by themselves, lastin's three sizes took 1, 2 and 4 s. Open MPI, with no lastin in it, took 5 s
for 256 ranks, and with 1,000 gave no result in 45 s.

## Slowdown over machines

The last row reaches only about 120 steps a second with profiling on or off, since a step takes several round trips. Its 0.28 ms
a step are about what the row above adds, and have not been traced.

## Stalls on a full node

Left alone, 0.09%, 0.13%, 0.30% and 2.06% of the four runs were put on the program's ops. The last had steps of 2 ms. A virtual machine's
stolen time can pass for an op's own.

## States and stacks

Most misses are of a running thread that had no sample. With cores to spare, page faults were right in 396. Python's garbage collector
(`states.py collector 1020`) was right in 200 of 200.

## MPI slowdown

**The goal of 2% is missed**, and so are 1% for LAMMPS and GROMACS, 1 ms for the longest hold, and 6 MB a rank for ROMS. The solver's 8 bytes a generation are met.
On 8 ranks its parts add up to 4.2%, so about 2.5 points of its slowdown are not accounted for. Runs this short pay for start-up: symbols, and the search for
the main loop, which keeps up to 24 MB of generations, more than the table's runs reach.

## The simulated night

Another 601 delays of the night were within 0.5 ms of their slack, and 384 of those were named. In every other generation the
cause is an op with a smaller injected delay, as on the always-slow node. A whole night of corrin's own graph would take two hours.

The night left 291 bytes a generation in each replica's folder. That includes its ties, at a bit a node: with 100 us on every
link `error_ns` is about 400 us, and over a thousand nodes often tie for last place.

## MPI slowdown before the wrappers' short path

The manual's tables until the third round in [agent.md](agent.md). A is a virtual machine (Zen 3) that ran nothing else, and B (Zen 5) was crowded.
Today's are from a third, so the two sets cannot show what that round gained.

| Program | Machine | Generations a second | lastin | TALP | Control |
| --- | --- | --- | --- | --- | --- |
| Solver, 8 ranks | A | 52,000 | 7.2 (6.3 to 9.3) | | -0.4 (-1.4 to 0.6) |
| The same, 11 more pairs with turns of 0.1 to 1 s | A | 57,000 | 6.6 (0.8 to 9.9) | | |
| Solver, 32 ranks | A | 71,000 | 8.2 (8.0 to 10.4) | | 0.2 (0.0 to 0.7) |
| Solver, 8 ranks | B | 53,000 | 6.3 (5.4 to 13.1) | 3.0 (1.9 to 5.7) | -0.5 (-1.8 to -0.2) |
| ROMS, 8 ranks | B | 940 | 17.7 (13.2 to 17.7) | 9.9 (8.7 to 14.1) | -2.1 (-3.0 to 0.7) |
| LAMMPS, 8 ranks | A | 350 | 4.4 (0.0 to 5.2) | | 1.9 (0.0 to 4.6) |
| GROMACS, 4 ranks | A | 430 | 0.1 (-3.7 to 11.6) | | 2.6 (-4.1 to 5.3) |

| Program | CPU time, of one core | Some core taken | Holds, ms: 99%, longest | Bytes a generation | MB a rank |
| --- | --- | --- | --- | --- | --- |
| Solver, 8 ranks, on B | 6.8% | 4.2% | 1.6, 5.9 | 4.6 | 4.8 |
| Solver, 8 ranks, on A | 3.2% | 2.1% | 1.3, 2.1 | 3.8 | 4.5 |
| Solver, 32 ranks, on A | 6.9% | 5.1% | 2.2, 3.9 | 5.2 | 3.1 |
| ROMS, on B | 9.9% | 7.9% | 4.4, 24 | 201 | 7.3 |
| LAMMPS, on B | 5.8% | 3.6% | 1.0, 5.2 | 362 | 4.6 |
| GROMACS, on A | 2.6% | 2.0% | 1.2, 2.6 | 143 | 5.2 |

## Which version gave each figure

The manual marks these as older. The commit is the first release that printed the figure, which was measured during the work before it.

| First printed at | Sections of docs/benchmarks.md |
| --- | --- |
| `e055d2c` (0.1.0) | Stopped ranks, from before MPI had agents; barrier speed over UDP; start-up, memory and disk; reading; `bench.viewer`; who was last over UDP; `op_cost`; the slowdown with a core for each node, and the first two rows over machines; `sim_sweep`, `bench.night` and `sim_scale` |
| `1593be0` | MPI's slowdown and bytes; injected delays; states and stacks; the table of the runtime's slowdown, and the C API's sends and triggers; causes; where the time went; lost datagrams; slow clients and reports; collectors; 4,096 processes; 256 MPI ranks; the last row over machines; `sim_mpi_scale` |
| `4885796` (0.2.0) | The slowdown with each rank as a host, measured at `30e440d`; who was last on one clock |

[cost-of-the-fixes.md](cost-of-the-fixes.md) has what was added between the last two. [benchmark-tables.md](benchmark-tables.md) keeps the full tables that the manual now sums up.

`sim_mpi_sweep` was run again for 0.3.0. It saves 50 fewer of 1.7 million generations, but drops 58,600 where it dropped 616. The likely reason is that those after
a lost agent now read `dropped` and not `pending`. That was not traced.

## 0.3.0 against 0.2.0

`4885796` (0.2.0) and `e4b8668` ran in turn, three times each, on an idle virtual machine with 32 AMD EPYC cores. Each benchmark had a fresh machine. All runs are given, in order.

### The model with halos

24 ranks at 420 sums a second, for 1,200 sums. Each figure is the slowdown in percent, as the mean and range of a run's three pairs.

| Hosts | `4885796` | `e4b8668` | Means |
| --- | --- | --- | --- |
| 1 | 5.6 (3.6 to 8.9), 4.0 (2.9 to 5.5), 5.2 (3.5 to 6.2) | 8.8 (8.3 to 9.1), 10.3 (8.1 to 11.6), 7.0 (6.4 to 7.5) | 4.9, 8.7 |
| 12 | 17.5 (16.7 to 18.7), 14.0 (12.1 to 15.7), 18.6 (15.8 to 24.3) | 15.0 (11.5 to 21.7), 13.0 (8.9 to 16.4), 14.8 (13.4 to 17.1) | 16.7, 14.3 |

**On one host, every run of the new version cost more than any of 0.2.0.** The cause was not traced. On twelve, the runs overlap.
On another machine, `5a0cb61` had read 6.1, 6.7 and 9.7 on one host, and 6.8 (5.3 to 8.1) by `bench.mpi.slowdown --pairs 4`.

### Long runs

0.2.0 has no `bench.long_runs`. The manual has the first run of `e4b8668`. A limit on the whole benchmark's time ended the second in the night's `top --by rank`, and left no third.
Medians in seconds, of the first run and the second:

| Command | A billion generations | The night |
| --- | --- | --- |
| `why step N`, with no index | 0.20, 0.23 | 0.03, 0.03 |
| The first `top` | 7.66, 7.54 | 0.78, 0.77 |
| The same for twelve readers at once | 8.56, 8.24 | 1.04 |
| `top --by step` | 0.16, 0.15 | 0.14, 0.13 |
| `top --by rank` | 0.57, 0.56 | 26.38 |
| `top --by op` | 0.22, 0.23 | 1.40 |
| `profile` | 0.12, 0.13 | 1.06 |

**`top --by rank` has become slower.** [Earlier](benchmark-tables.md#the-steps-of-a-long-mpi-run), on three busy cores, it took 0.33 s and 1.9 s, as `--by op` did.
A profile showed three searches for step numbers for each pair of hosts with a slow message. They are now made only for the rows that are shown.
In three alternating runs, 26.0, 27.3 and 26.7 s became 2.33, 2.16 and 2.16, with the same answer. `top --by link` went from over 15 s to 1.6.
`top --by host` still takes 11.6 s, probably because each row that is shown merges many pairs. Merging them before the searches was not tried.

### The runtime on 1,000 processes

`bench.overhead --case 1000,sleep,40 --graphs 7411 6263 --rounds 2 --seconds 3 --transport udp`, on graphs not used before. Every generation was saved.
Each figure is a run's slowdown in percent, with its control in brackets.

| Graph | `4885796` | `e4b8668` | Means |
| --- | --- | --- | --- |
| 7411 | 4.15 (0.79), 3.69 (-0.09), 3.60 (-0.32) | 2.94 (-0.09), 2.23 (-0.01), 3.33 (0.37) | 3.8, 2.8 |
| 6263 | 5.10 (1.57), 5.22 (0.44), 4.40 (-0.34) | 3.79 (0.00), 4.16 (0.37), 4.10 (0.24) | 4.9, 4.0 |

That is about a point less on both, and still over 2%.

corrin ran in the same way against the older `cdbbfc1`, whose benchmark draws no graphs. That read 2.14 (0.57), 1.82 (-0.85) and 2.70 (-0.01), and `e4b8668` 2.11 (0.19), 2.17 (0.11) and 1.82 (-0.17).
The means, 2.2 and 2.0, differ by less than the runs do. The step with profiling off was 31.2 and 30.4 ms.
