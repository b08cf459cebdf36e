# Rankings of a long MPI run

**The problem.** On the reference night `top --by host` took 11.6 s, and the other rankings 1.4 to 2.2, against 1.

**A wrong guess.** That the time went into numbering the steps of each pair of hosts. Merging a host's pairs first gained nothing there, where no host's row is mostly a link.
It stays, for a host that is an end of thousands of pairs. A profile with call graphs misled too, since it lost the samples of some 840 short threads.

**The cause.** Summaries list only causes with an op id, and the night's have none. So counting each host's steps worked out every block again, and two more passes read every generation.

| Change | What it gains, by profiles or single runs |
| --- | --- |
| The reader's index lists all causes | 8 s of CPU time by host |
| A derived step is found by interpolating its time | About 0.6 s by link |
| The range's length is read once, not for each pair | 0.09 s |
| Spells that are far from the best skip a root and a division | About 0.1 s |
| The passes over generations, a ranking's independent parts and nodes' spells use spare cores | A third to nearly half of the wall time on two cores |
| `why` works out the early steps beside its own | 0.15 s became 0.13 in 45 answers. One of two shorter series showed no gain. |

Stored summaries could list all causes too, which would end both passes. That was not built: lastin 0.2 reads the same format, and would take such causes for one delay.

These are seconds on two cores of a busy machine, in three alternating answers that were alike byte for byte. An earlier series, before spells were shared out, had 2.6 s at worst by host.

| `top --by` | Before | After | CPU time after |
| --- | --- | --- | --- |
| `rank` | 1.99 (1.91 to 2.18) | 1.19 (1.16 to 1.25) | 2.06 |
| `host` | 8.20 (7.45 to 8.78) | 1.21 (1.20 to 1.71) | 2.17 |
| `link` | 1.04 (1.02 to 1.06) | 0.52 (0.51 to 0.53) | 0.81 |
| `op` | 1.32 (1.28 to 1.33) | 0.72 (0.72 to 0.84) | 1.13 |
| `step` | 0.13 (0.12 to 0.16) | 0.16 (0.14 to 0.16) | 0.16 |

**Left.** One thread decodes all totals, in about 0.25 s, and they are read from the store twice.
