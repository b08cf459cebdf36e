# What the fixes from 1593be0 to c42dc91 cost

Slowdowns in percent, as the median and range of three runs of each commit.

| Case | Start, `1593be0` | Candidate, `c42dc91` | The candidate's median is |
| --- | --- | --- | --- |
| Solver, 8 ranks as one host | 4.2 (3.5 to 8.8) | 7.1 (5.7 to 7.2) | Inside the start's range |
| Solver, each rank a host | 21.9 (19.9 to 22.0) | 24.7 (24.6 to 27.5) | **Outside it, and worse** |
| corrin, 1,000 processes at 40 steps a second | 5.3 (-1.1 to 9.5) | 5.1 (4.8 to 6.1) | Inside it |

- With each rank a host, the fixes cost about 3 points: every run of the candidate was worse than every run of the start. Single pairs
  overlap. Which commit costs that was not looked for.
- As one host the median rose as much, but the start's runs differ by more. A cost of that size is neither shown nor ruled out.
- corrin's runs say little. Its step of 25 ms took 35 to 54 ms with profiling off, and its controls read -8.4 to 1.4.

So the published figures for the first and third case stand, and the second is new in [Benchmarks](../docs/benchmarks.md#slowdown-with-each-rank-as-a-host).

## Method

One virtual machine with 32 AMD EPYC cores of family 25, which is older than the Zen 5 of the other solver figures. It ran nothing else, but its host was busy:
in each run of 101 to 116 s, the cores together waited 194 to 448 s for the host's, most in the last two runs.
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

`solver.py` calls the part of `bench.mpi.overhead` that times pairs in turns. It sizes the solver only once, here to 41 rows, so that both commits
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
