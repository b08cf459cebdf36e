# Components, and what mending one gains

**The problem.** In a coupled job the tables held only the ranks of the barrier that steps were cut from. A rank's gain ignored a
component that ran close behind it: 1.97 s was promised where mending gave 0.22.

**Who waits for whom.** The agent could follow every wait to its peer, but that costs time on full nodes, names the coupler, and does
nothing for stored runs. It was not built. The reader has enough. What a component needs alone is the larger of its busiest rank's work
and its own time on its barrier's path. The rest is waiting for others, and is shared out by whose ops lie on that path. On MITgcm's
coupled case the ocean's wait for the atmosphere read 3.3 s and 2.1 s in two layouts, where the model's timers gave 3.35 and 2.06.

**Gains.** `tests/query/coupled_test.cpp` generates two or three components, mends the slow rank or takes a component's work away,
and runs the model again. A miss is off by over a fifth and by over 2% of the run. These are the misses of ranks' gains, in 100 seeds each:

| Rule | Side by side | In sequence | Output server |
| --- | --- | --- | --- |
| Each other component keeps its waits for a third that is off the job's path | 23 | 0 | 3 |
| It keeps them only if it waits for all of that third's work (chosen) | 4 | 0 | 3 |

The first rule is right for an ice model and an atmosphere in sequence beside a slower ocean. It passed the first ten seeds, and was
wrong wherever a component waits for the slowest only through a third. The records do not say which of the two it is; the length of the wait is the best sign.

A slow rank of another component can be missing from the steps' own path, which holds only the end of its op. So `top` also reads the
barrier of each component that holds the job up.

**A range's figures.** Totals come in windows of a second or more, which counted in proportion, so a delay outside a range raised a rank's
work inside it. Now the causes in the two windows at its ends are taken out, and those of the range put back. Work before the first
step, and time that no cause explains, still count in proportion.
