# Time by routine

All figures were measured by a model, on a busy virtual machine.

## The problem

"What does output cost?" had no answer. On FESOM2 it was spread over 44 of 360 ops, and the row with its name held a fifth of it.
An op's name has a few frames, and the store had nothing more. Worse, one name can stand for ops under several callers: `pack:33-35 (halo to halo)` is the same under `tracers` and under `output`.

## Where the callers are kept

| Option | For | Against |
| --- | --- | --- |
| Read them from the ops' names | Works on every old store | Has no callers: on FESOM2 the ocean step read 40% where its timer had 95% |
| Put the callers into each label | Every figure is exact | Every batch, summary and window grows, halo ops multiply by their callers, and two formats change. Not built. |
| **A log of each op's two stacks, and its work so far** | No format changes. The rule is the reader's, so it can improve for runs that exist. | A name that several routines share must be divided by estimate |

The last was built, with the first as what an old store, or a live run's newest op, falls back on. A host sends its piece after a window of totals, when it has looked at every op anyway:
new ops at once, and their work whenever the run has grown by half, which is about 25 times in a night. The first agent saves each op from the first host that told of it, so the log does not grow with the hosts.

## The rule, and what it first got wrong

An op belongs to the deepest routine that holds both its ends. Three things had to be added.

- **A loop around a halo exchange.** From `halo`'s last call to its first, both ends are in `halo`, but the work is its caller's. Stacks alone cannot tell that from a solver's own loop.
  Other callers can: if `halo` ran once through for one of them, it has no loop, and the op moves up. The first try moved it up twice, to `main` (`dynamics` read 2.5 ms of 246), since the caller's loop had been noted only at the inner level.
  A routine with one caller still keeps such a turn.
- **Shared names in one step.** Dividing by the run's work gave 45% of an output step's packing to `tracers`. Now the ops that only one routine has tell how much that routine ran in those steps.
- **Pauses and calls.** By op they are rows of their own, 11% of one noisy FESOM2 run, but a model's timers include them. The path's windows know in which op or call each lay, so they go to its routine, as `paused_ns`.

## Against the models' own timers

FESOM2's channel on two ranks, 72 steps, with output in every fifth. Seconds:

| Timer | Routine | The model | lastin |
| --- | --- | --- | --- |
| Tracers | `solve_tracers_ale` | 3.03 | 2.95 |
| Output | `output` | 1.87 | 1.75 |
| Ocean | `oce_timestep_ale` | 5.79 | 5.30 |
| Free surface solver | `solve_ssh_ale` | 0.26 | 0.22 |
| Restart, with no MPI call in most steps | `write_initial_conditions` | 0.09 | 0.01 |

A routine shows only between its first and last MPI call. What it does before the first is its caller's own time, which is why the last three read low, and the last two miss a tenth. Regions have no such gap.

## A step's cause

Nine of FESOM2's 14 output steps had read as a rank's pause, since each of output's ops was smaller. Records are left as they are, so that a step never changes when a later piece comes.
`top` and `why` sum the causes instead, and lead with the deepest routine that has most of the ops' excess, and a quarter more than the first cause. One that has over half of all work is no answer.

## Python

Python's frames were read only near mpi4py, and only five. A tree needs them all, on each call, also from inside a solver. Decoding each frame's line was most of the old hash's cost,
so it now takes the instruction's offset, and lines are decoded once for a new site. Behind a deep library only the innermost frame's name is hashed.

| ns a call, ten Python frames deep, best of five | Alone | Before | Now |
| --- | --- | --- | --- |
| mpi4py | 106 | 695 | 575 |
| From nine frames down in a library | 18 | 77 | 329 |

So a solver that makes 20,000 calls a second under Python pays half a percent more for its names.

## Speed

`fill_night`'s 864,000 steps on 4,096 ranks, with 100 ops each and no call tree. One run each, on eight shared cores at a load of 40 to 100, where the plain `profile` took three times its usual 1.06 s.

| Command | Seconds |
| --- | --- |
| `profile`, for scale | 3.3 |
| `profile --by routine`, and of one step | 1.4, 0.2 |
| `profile --routine`, by op and by rank | 3.7, 0.6 |
| `top --routine`, by step, op and rank | 0.2, 2.1, 2.6 |
| `compare`, plain and by routine | 1.8, 2.1 |

So a second is not shown. By op and in `top`, a routine's answer is the whole run's, narrowed, and costs as much: the search for standing excess. Giving that only the routine's ops is the next step.
Reading a comparison's paths and rankings at once took it from 4.2 to 2.1 s.

## What was checked

Two tests had pinned a cut in the middle of a name, and were rewritten: `CutNames.KeepTheModelsOwnRoutine` and the golden `ordinary_row`.
The new facts shifted the simulators' timing, and so showed a fault of walks after a long cut ([vague clocks](bugs/vague-clocks-mix-up-generations.md)), which was mended first.
