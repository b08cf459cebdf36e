# Kinds of step

**Problem.** With sea ice in every second step, steps took 7 and 22 ms in turn. The median of the last 64 was whichever had one more, or an earlier delay in a short step. So 12 of 13 delays of 10 ms read "about as long as usual".

**Options.**

| Option | Verdict |
| --- | --- |
| Hold each step against the shorter cluster of lengths | Not built. Where two steps in three are long, most steps would be slow. |
| Tell a step's kind by its length, less its known faults | Not built. A delay of all ranks in a short step would pass for a long step, and vanish. |
| Tell it by its calls | Not built. Radiation is often only a longer run of the same op. |
| Tell it by its place in a cycle | Taken. No delay can change a step's number. |

**Design.** For cycles of two to six steps, the samples' medians at each place are split into long and short. They are two kinds if they differ by a third, at least half of the places are long, and six samples in seven lie on their own side.
Long steps must be so without their known faults, so a rank that is late in every second step makes no kind, and stays the cause. Rarer long steps are no kind either: what they add is their cause, as before.

**Result.** In 100 generated models with cycles of two and three, marked by any stride or not at all, just the steps with a delay are slow, and each names it.

**Wrong guesses.** Places were first told apart by their work less faults. A fault before a mark is in the next step's generation too, so a random model had three levels, and its short steps at one place were held against long ones. Now each place must be near one of two lengths. A tenth was tried first. A solver that needed 9, 10 and 11 iterations in turn then had two kinds, and "11 are usual".

**Limits.** It takes 16 steps to find a cycle. Steps that are named by a halo have one kind.
