# What a cause's state, stack and file describe

## The problem

One run of an op can hold four things: its usual work, what this rank always needs beyond its peers, a delay of all ranks, and a delay of its own.
Each cause is one of those parts, but was described from the whole run, less the least sleep of the last three. So a sleep read `running` in 18 of 20 steps of a slow spell,
and in 8 of 8 on a rank that always has more work. A log that took its usual 40 ms was named for a delay of 25.

## The choice

A cause is described by what sets its run apart from one that took the cause's typical time.

| Part | Held against |
| --- | --- |
| A delay of all | The thread's earlier runs that were on time. If the rank lost more, a peer's run is described. |
| A rank's own, beside a delay of all | The peers' runs at that time, whose sleep comes with their votes |
| A rank's own | Its earlier runs that were on time, or else the peers' |
| What a step keeps of that | The rank's own median run. This description is the link's. |

## Other options

These were weighed, and not built.

- Describing a generation's cause by its unusual part alone makes the step right, and the generation wrong.
- Dropping the description whenever a step takes the usual part off is never wrong, but says nothing of a slow disk on the busiest rank.
- A second description in each cause needs a new store format. A long link has one already, which only steps read.

`GeneratedStates` in `tests/agent/activity_test.cpp` mixes the four parts, asleep or not, on one host or several. No state is wrong in 300 seeds.
