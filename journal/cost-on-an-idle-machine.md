# What MPI costs on an idle machine

Models measured this at d230f6d4, on 24 ranks of an idle virtual machine of 32 AMD EPYC cores. All of lastin shared the ranks' cores.

## The problem

lastin must slow a job on full nodes by under 2%. In [cheaper-walks.md](cheaper-walks.md), two plain runs of 20 s differed by up to 3%, so three rounds could not tell. Here the runs are shorter, and there are more.

## Slowdown

In percent. A round runs each job once, in rotating order, and the control is a second plain job. No round was left out. **The job's start and end are not included.**

| Job | Rounds | Mean | Standard error | Median | Worst | Against the mean of both plain jobs |
| --- | --- | --- | --- | --- | --- | --- |
| Halos at 40 sums a second, one host | 20 | 2.40 | 0.26 | 2.50 | 5.14 | 2.02, error 0.35 |
| The same, twelve hosts | 20 | 3.11 | 0.38 | 2.87 | 8.63 | 2.73, error 0.40 |
| Its control | 20 | 0.77 | 0.51 | 0.45 | 9.28 | |
| LAMMPS, one host | 12 | 3.53 | 0.33 | 3.36 | 5.24 | 3.16, error 0.33 |
| Its control | 12 | 0.71 | 0.45 | 0.51 | 4.19 | |

**No case is shown to be under 2%.** LAMMPS misses it, and twelve hosts very likely do. The model on one host is at the limit or a little over.

Each control is within two errors of zero. Both are above it, so the last column may be the fairer one. A control's worst round is as bad as lastin's, so the worst rounds say little about lastin.
The errors take rounds as independent, and all come from nine minutes on one machine. The plain jobs always ran as one host, so the figure for twelve includes whatever the namespaces and cpusets cost.

## Held time

One run each. The model's leave out the first half second, and LAMMPS's also its first 600 steps. The launcher counts with the collectors.

| Job | Held, % | Holds a second | Longest, ms | Agents, % of a core | Collectors | Shipper | Watchdogs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Halos, one host | 0.87 | 96 | 3.7 | 0.73 | 0.81 | 0.17 | 0.02 |
| Halos, twelve | 1.37 | 544 | 3.1 | 4.52 | 0.70 | 0.20 | 0.04 |
| LAMMPS, one host | 2.70 | 171 | 9.0 | 2.14 | 1.67 | 0.28 | 0.12 |
| LAMMPS, twelve | 2.42 | 517 | 5.9 | 8.36 | 1.65 | 0.35 | 0.05 |

The model's first half second had 19 ms held on one host, and 31 on twelve.

- Held time is about half of the model's slowdown, or less. [The ranks' own threads](a-ranks-own-cost.md) would explain much of the rest.
- It is most of LAMMPS's, so the agent's cost there is not only its start.
- On one host, the collectors take about as much CPU time as the agent in the model, and three quarters as much in LAMMPS.

## Method

The model was a copy of `bench/mpi/halos.c` whose rank 0 prints `warm` at exchange 3,000, after about 0.75 s. The other 10,000 exchanges were timed, which is about 2.5 s.
`melt` was `MELT` of `bench/mpi/applications.py`, with these lines for its last. `OMP_NUM_THREADS` was 1.

```
thermo_modify flush yes
run 600 post no
print "loop begins"
run 1600 pre no post no
print "loop ends"
run 0 pre no post no
```

The first command ran five times and the second four, mostly in turns. The drivers check that every generation was saved.

```
/usr/bin/python3 -m bench.mpi.slowdown --whole --hosts 1 12 --rounds 4 --checks control --begin warm -- $PWD/build/halos 130 100 245us
/usr/bin/python3 -m bench.mpi.slowdown --whole --hosts 1 --rounds 3 --checks control -- /usr/bin/lmp -in $PWD/build/melt -log none -nocite
/usr/bin/python3 -m bench.mpi.held --hosts 1 12 --cases 40 --seconds 3.5
/usr/bin/python3 -m bench.mpi.held --hosts 1 12 -- /usr/bin/lmp -in $PWD/build/melt -log none -nocite
```

Whole runs were chosen over turns, since lastin looks into each stop of a turn. The two methods' errors were not compared.

## Failures, and what is missing

- A first try measured nothing: the `python3` on the path was not Debian's, and lacked SciPy.
- The driver said that its control was off in one of the five sets of the model, and one of the four of LAMMPS. Both are in the table.
- No slowdown was planted. There are no slowdowns for 400 sums a second, or for LAMMPS as twelve hosts.
- There is still no profile by function from an idle machine. The split by thread above is all that is known of where the held time goes there.
