# Lost time is charged once

## The problem

A barrier's summaries hold amounts. A ranking over several barriers added them up, and two places then took overlaps off: one by the id of each cause's worst run,
with a guess at the neighbours that a seldom barrier's sum held, and one for coupled components. Each case that neither knew was charged twice:
2.2 s of delays under barriers of 200 and 300 steps read 4.0 s, and a pause of 1 s during two barriers' ops read 2 s.

## The design

`timed_charges` gives each part of a cause its period, from the record's chain: a listed run's excess lies at its end, and what a fold sums lies somewhere in the fold.
`charge_once` settles all barriers' charges in one order, the best placed first, and each keeps only the time that no earlier one has. A row's cost, count and worst step all come from what is kept.
The union is taken over more than the range and then cut to it, so adjacent ranges add up.

| Option | Verdict |
| --- | --- |
| Times alone | Two chains place one run back from different triggers, so a delay of tens of microseconds may miss itself. A run's id is used where there is one. |
| Any two charges at one time are one | Not built. A node that is always twice as slow in one barrier would take half of another's independent delay. On different nodes they must cover most of each other, as in a stop of a host. |
| Times in the summaries | Not built. It needs a third format, which collectors of 0.3 could not read, and old stores would need the records anyway. |
| One union for a single barrier too | Not built. Its rankings would no longer come from summaries, and `why` would still name a delay twice. The root takes those repeats out as it records. |
| Ids and neighbours, as before | Lost: it cannot tell what two overlapping sums share. |

## The cost

With causes on more than the main barrier, a ranking over all of them reads every record of its range that has a cause, with its chain. For 200,000 steps that all have one, that is over a second, where it was 0.03 s.
The first version read and held the whole run for any range: 359 MB for 860,000 steps, which a model found in testing it. It now settles 16,384 generations at a time, with the folds that reach into them.
Before, it read the summaries' lists of delays. One barrier, and an MPI run's steps, cost what they did.
