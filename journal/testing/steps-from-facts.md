# A check of derived steps

A model that had not written [the design](../steps-from-facts.md) ran it as a user would, on four cores of a busy machine.

## Method

One MPI program took about 55 shapes and faults: marks on all, one or alternating ranks, from another thread, or none; halos only; rows, columns and
communicators made in each step; two components. It logged its marks and how long each stretch of work took. A follower and a reader that asked twice a second
ran beside it. Their bytes were held against the last reading, and that against the log. Agents and collectors were killed and stopped.

## Found and fixed

- [A shown step turned `dropped`](../bugs/shown-step-turns-dropped.md).
- [Two counters merged](../bugs/two-counters-of-one-program-merge.md), and [one was divided](../bugs/split-for-output-divides-the-steps.md).
- [A step with other calls had no cause](../bugs/step-with-other-calls-has-no-cause.md).
- On three hosts, MITgcm's atmosphere on two ranks had each number one too low, in silence. Its first path ran through the other models' start, with 123 links for a usual 344,
  and so passed for one with no work. One run had 159 steps for 160. Another had 160, so a right count proves little: compare the first step's generations.
- The doubt about a rank that marks no steps never reached a reader, since the codec left it out. Its test looked at steps before the codec. This showed when a
  check of the codec, which the tests had lost, was put back.
- Marked steps with no collective ended with "no generation was recorded".

## Held

| Promise | Seen |
| --- | --- |
| Numbers and bytes never change | In all other runs, with 21 of faults among them |
| An index changes no answer | Twelve readers at once, every file of it damaged, and a read-only store and cache gave the same bytes |
| Stores of 0.2.0 | Six runs' steps are the same, byte for byte. With `--step-at`, six steps of five runs have their excess divided differently. |
| Others' programs | LAMMPS has 500 steps for 500, GROMACS 401 for steps 0 to 400, and MITgcm's gyre 100 for 100 |
| MITgcm's ocean on three hosts, in two layouts | 20 steps for 20. It waited 2.39 and 3.24 s for the others, and its timers say 2.34 and 3.19. |
| A billion generations from `fill_solver` | `why step N` took 0.15 to 0.19 s with no index. The first `top` took 40 s, and 149 s of CPU, for a target of 30 s. The next took 0.16 s. |
| `top --by rank` of 200 million generations | 0.15 s. It takes about 40 ns a generation if a store was filled faster than its collectors could summarise. |

## Left

Late marks, rows that counted as components and the guess of a killed run have [been mended since](../steps-from-facts.md).

- With its cores badly overloaded, the atmosphere's solver passed for its steps: 2,561 for 160. The closing lines named the right call.
