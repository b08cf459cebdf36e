# A test of stacks, call identity and a job's start and end

A model that wrote none of these read them, and ran jobs on four cores of a heavily loaded machine. The promises: a job that runs alone runs under lastin,
keeps its bits, notices nothing and is recorded, and a stack shows the code that was late.

## Finds

| What happened | Outcome |
| --- | --- |
| A healthy routine was the sure place of a delay in up to 7% of seeded ops. | [The rule was replaced](../perf-sampling.md). 14 of 50,000 are left. |
| Seldom work had the stack of its end. | [Fixed](../bugs/seldom-work-has-its-ends-stack.md) |
| A signal cut a `poll` that was being restarted after a stop. | [Fixed](../bugs/sample-cuts-stopped-call.md) |
| A program's own `prctl` started the sampler for good. | [Fixed](../bugs/program-starts-the-sampler.md) |
| A host went unrecorded under a hard `ulimit -v`. | [Fixed](../bugs/agent-outgrows-address-limit.md) |
| A worker's delay of 3 ms was put on its master's wait, in 2 of 3 jobs. | Narrowed, to 1 of 13 jobs. No test holds that. |

## What held

- MITgcm, LAMMPS, HPCC and mpi4py kept their results, and GROMACS ran to its end. All but the first ran as an ordinary user.
- Small jobs were recorded whole under MPICH, with forks, with `ulimit -l 0`, with 40 descriptors, in a time namespace, and with their perf descriptors closed. None had a wrong stack that was sure.
- Of 23 new test cases, 21 fail on the last release. The other two guard what it did rightly.

## Cost

MITgcm's loop of 150 steps, eight ranks on four cores, five runs each in turn:

| | Median | Range |
| --- | --- | --- |
| Alone | 1.65 s | 1.05 to 1.80 |
| The last release | 1.92 s | 1.37 to 2.52 |
| Now | 1.96 s | 1.21 to 2.78 |
| Now, with perf events forbidden | 2.20 s | 1.47 to 3.04 |

That shows no regression, but the noise would hide one of 20%.
An empty `MPI_Send` takes 5 ns alone, and took 23 ns at any depth. It now takes 25 ns at 8 frames, 29 at 16, 41 at 32 and 86 at 100.

## Tests that were replaced

- Rank 0's connections were counted among all its descriptors, of which lastin's vary. Only sockets count now, with no slack for the rest.
- A team's short wait was judged in five steps, by a witness that could not see the second thread. That thread now marks its own call, and all ten steps are judged.

Both fail on the last release.
