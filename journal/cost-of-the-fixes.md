# What the fixes since 1593be0 cost

Slowdowns in percent, as the median and range of three runs of each commit. [An earlier measurement](#earlier-from-1593be0-to-c42dc91) went as far as `c42dc91`.

| Case | Start, `1593be0` | Candidate, `30e440d` | The candidate's median is |
| --- | --- | --- | --- |
| Solver, 8 ranks as one host | 7.3 (7.3 to 7.8) | 7.9 (4.6 to 9.8) | Above the start's range, by 0.1 |
| Solver, each rank a host | 15.8 (12.9 to 17.5) | 20.6 (19.2 to 20.9) | **Outside it, and worse** |
| corrin, 1,000 processes at 40 steps a second | 5.4 (3.3 to 10.3) | 2.3 (1.3 to 5.1) | Below it |

- With each rank a host, the fixes cost about 5 points: every run of the candidate was worse than every run of the start. Single pairs overlap, and by
  the means of all nine pairs it is 2.4 points, as one of the start's read 30.5. Which commit costs that was not looked for.
- The earlier measurement gave 3 points. The controls now read -4.5 to 1.5, so it is not shown that the cost has grown since `c42dc91`.
- The fall from that measurement's 24.7 to 20.6 is no gain of lastin's: the unchanged start fell too, from 21.9 to 15.8. The host was much less busy.
- As one host the median rose by 0.6, but the candidate's runs lie on both sides of the start's. No cost is shown, and a small one is not ruled out.
- corrin shows no cost, and no gain either: the ranges overlap, every run's interval includes zero, and one control read 9.35.

So the published figures for the first and third case stand, and [Benchmarks](../docs/benchmarks.md#slowdown-with-each-rank-as-a-host) has the new one for the second.

## Method

Each measurement was made once, on a fresh virtual machine with 32 AMD EPYC cores of family 25, which is older than the Zen 5 of the other solver figures.
It ran nothing else. In each run of 88 to 100 s, the cores together waited 3 to 25 s for the host's.
The commits took turns, start first, with no warm-up. Each was built in a checkout of its own:

    scripts/install-packages.sh build
    apt-get install openmpi-bin python3-scipy
    cmake --workflow --preset product

A run is:

    export PYTHONPATH=$PWD
    /usr/bin/python3 /tmp/solver.py control 2
    /usr/bin/python3 /tmp/solver.py lastin 3
    LASTIN_TRANSPORT=udp /usr/bin/python3 /tmp/solver.py lastin 3
    /usr/bin/python3 -m bench.overhead --case 1000,sleep,40 --rounds 3 --seconds 2

`solver.py` calls the part of `bench.mpi.overhead` that times pairs in turns. It sizes the solver only once, here to 42 rows, so that both commits
get the same work. For the control, both jobs of a pair are plain.

```python
import os, sys
from pathlib import Path
from bench import product
from bench.figures import Table
from bench.mpi import applications, overhead as o
arm, rounds = sys.argv[1], int(sys.argv[2])
ours = f"{product.program('lastin')} mpi --store out -- {o.PLAIN}"
with product.scratch() as folder:
    b = o.Bench(folder, sorted(os.sched_getaffinity(0))[:8],
                {"plain": o.PLAIN, "lastin": ours if arm == "lastin" else o.PLAIN})
    if arm != "lastin":
        b.generations = lambda: (150000, 0)
    kept = Path("/tmp/solver-rows")
    if not kept.exists():
        kept.write_text(str(o.rows_for(50000, b)))
    s = applications.solver(folder, int(kept.read_text()), 75000)
    sys.exit(not o.slowdown(s, rounds, True, b, Table()))
```

## Every run

In the order in which they ran. Every generation was saved, and the solver's results kept their bits.

The solver's cells are the median and range of three pairs, so they show each pair. The control has two. Rates are generations a second in the last pair's plain job.

| Run | One host | Rate | Each rank a host | Rate | Control | Rate |
| --- | --- | --- | --- | --- | --- | --- |
| Start 1 | 7.3 (4.1 to 8.3) | 61,320 | 17.5 (14.2 to 18.2) | 53,583 | -0.4 (-1.9 to 1.0) | 52,705 |
| Candidate 1 | 4.6 (1.6 to 9.8) | 57,323 | 19.2 (19.1 to 21.5) | 53,563 | -0.1 (-2.2 to 1.9) | 52,551 |
| Start 2 | 7.8 (7.4 to 8.8) | 63,182 | 15.8 (14.8 to 19.1) | 59,716 | 1.5 (0.6 to 2.3) | 61,895 |
| Candidate 2 | 9.8 (4.6 to 10.8) | 53,932 | 20.6 (11.8 to 21.0) | 52,910 | -3.1 (-4.1 to -2.1) | 55,603 |
| Start 3 | 7.3 (4.2 to 8.3) | 59,813 | 12.9 (12.2 to 30.5) | 68,153 | -2.1 (-2.7 to -1.5) | 66,175 |
| Candidate 3 | 7.9 (6.2 to 11.8) | 52,711 | 20.9 (20.8 to 21.5) | 56,544 | -4.5 (-6.8 to -2.2) | 56,128 |
| The start's nine pairs | 7.4 (4.1 to 8.8) | | 15.8 (12.2 to 30.5) | | | |
| The candidate's nine | 7.9 (1.6 to 11.8) | | 20.8 (11.8 to 21.5) | | | |

Why the plain jobs were faster in the start's runs is not known.

corrin's cells are the mean of three rounds, with Student's 95% interval.

| Run | Slowdown | Control | Step with profiling off, ms |
| --- | --- | --- | --- |
| Start 1 | 3.28 (-2.64 to 9.20) | -0.47 (-4.35 to 3.40) | 30.3 |
| Candidate 1 | 5.08 (-4.58 to 14.75) | 9.35 (-30.55 to 49.25) | 30.9 |
| Start 2 | 10.25 (-25.66 to 46.16) | 0.09 (-13.34 to 13.52) | 30.7 |
| Candidate 2 | 1.29 (-0.96 to 3.54) | 3.79 (-11.95 to 19.53) | 30.7 |
| Start 3 | 5.43 (-7.61 to 18.47) | 1.61 (-4.69 to 7.91) | 30.4 |
| Candidate 3 | 2.28 (-0.17 to 4.73) | -0.45 (-7.69 to 6.79) | 31.6 |

## Earlier: from 1593be0 to c42dc91

The method was the same, and the solver had 41 rows. The host was busy: in each run of 101 to 116 s, the cores together waited 194 to 448 s for the host's,
most in the last two runs.

| Case | Start, `1593be0` | Candidate, `c42dc91` | The candidate's median is |
| --- | --- | --- | --- |
| Solver, 8 ranks as one host | 4.2 (3.5 to 8.8) | 7.1 (5.7 to 7.2) | Inside the start's range |
| Solver, each rank a host | 21.9 (19.9 to 22.0) | 24.7 (24.6 to 27.5) | **Outside it, and worse** |
| corrin, 1,000 processes at 40 steps a second | 5.3 (-1.1 to 9.5) | 5.1 (4.8 to 6.1) | Inside it |

- With each rank a host, the fixes cost about 3 points: every run of the candidate was worse than every run of the start. Single pairs
  overlap. Which commit costs that was not looked for.
- As one host the median rose as much, but the start's runs differ by more. A cost of that size is neither shown nor ruled out.
- corrin's runs say little. Its step of 25 ms took 35 to 54 ms with profiling off, and its controls read -8.4 to 1.4.

### Its runs

In the order in which they ran. Every generation was saved, and the solver's results kept their bits.

The solver's cells are the median and range of three pairs, so they show each pair. The control has two. Rates are generations a second in the last pair's plain job.
Why they are higher in the one-host pairs is not known.

| Run | One host | Rate | Each rank a host | Rate | Control | Rate |
| --- | --- | --- | --- | --- | --- | --- |
| Start 1 | 8.8 (6.1 to 11.6) | 56,315 | 19.9 (16.5 to 24.2) | 53,349 | -0.6 (-1.2 to -0.1) | 50,507 |
| Candidate 1 | 7.1 (3.7 to 9.4) | 63,629 | 24.7 (18.1 to 25.5) | 52,652 | -0.2 (-0.5 to 0.1) | 52,836 |
| Start 2 | 3.5 (-2.8 to 4.4) | 59,419 | 22.0 (21.8 to 24.4) | 51,713 | 0.2 (-0.1 to 0.5) | 52,578 |
| Candidate 2 | 7.2 (4.4 to 7.9) | 70,297 | 24.6 (19.1 to 26.7) | 51,609 | -0.5 (-1.0 to -0.1) | 51,844 |
| Start 3 | 4.2 (1.2 to 9.5) | 66,260 | 21.9 (20.3 to 24.1) | 50,634 | 0.1 (-0.2 to 0.4) | 49,719 |
| Candidate 3 | 5.7 (2.8 to 7.1) | 53,651 | 27.5 (25.5 to 27.7) | 49,884 | 0.2 (0.1 to 0.3) | 50,626 |
| The start's nine pairs | 4.4 (-2.8 to 11.6) | | 21.9 (16.5 to 24.4) | | | |
| The candidate's nine | 7.1 (2.8 to 9.4) | | 25.5 (18.1 to 27.7) | | | |

corrin's cells are the mean of three rounds, with Student's 95% interval.

| Run | Slowdown | Control | Step with profiling off, ms |
| --- | --- | --- | --- |
| Start 1 | 9.45 (-3.60 to 22.49) | -8.38 (-40.28 to 23.52) | 39.7 |
| Candidate 1 | 5.14 (1.15 to 9.12) | -7.36 (-24.47 to 9.76) | 40.5 |
| Start 2 | 5.27 (-18.18 to 28.72) | -4.30 (-39.10 to 30.50) | 39.3 |
| Candidate 2 | 4.80 (-38.26 to 47.87) | -4.59 (-20.68 to 11.50) | 42.7 |
| Start 3 | -1.14 (-11.71 to 9.43) | -5.44 (-16.90 to 6.02) | 48.1 |
| Candidate 3 | 6.13 (-3.10 to 15.36) | 1.44 (-8.18 to 11.05) | 47.9 |

## The timer that cuts an agent's long turns

It came with other fixes, which were timed together. Old and new took turns on an idle machine, with the model that has halos on 24 ranks.

| Slowdown, % | Before | After |
| --- | --- | --- |
| One host | 8.7, 6.8, 8.0 | 6.9, 6.5, 6.6 |
| Twelve | 15.3, 14.0, 14.4 | 16.8, 13.7, 15.9 |

Each figure has a standard error of 0.5 to 2.2, so neither change is shown.
