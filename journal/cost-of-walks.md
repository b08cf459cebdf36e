# What walks cost between hosts

## The problem

A model with halos loses more as twelve hosts than as one. All figures are of single runs on a crowded machine, unless three are given.

At 400 sums a second, with ten exchanges before each, 24 ranks were sampled at 2,000 Hz, start-up included:

| | CPU time of an agent | In the kernel |
| --- | --- | --- |
| One host, 3.4 s | 0.21 s | 57% |
| Twelve hosts, 4.6 s | 0.13 to 0.28 s each | 61% |

No function of ours stands out, and the busiest agent takes only half as much again as the median one. So at this rate striped roots and rows of fixed width have little to gain.

What walks sent, on four hosts of one rank:

| Generations, and exchanges in each | Questions about posts | Hops | Other questions | Ordinary walks' part of the hops |
| --- | --- | --- | --- | --- |
| 120, 50 | 727 | 665 | 140 | 60% |
| 1,200, 10 | 3,335 | 3,264 | 273 | 74% |
| 12,000, 1 | 170 | 154 | 97 | 6% |

There is nearly a hop for each question, so a hop takes three rounds of messages, one after the other.

## Options

| Option | Result |
| --- | --- |
| Skim only 40 ordinary generations a second ([patch](alternatives/sampled_ordinary_chains.patch)) | In the simulator, 1,675 of 4,000 were walked. On four real hosts, 2,344, 2,383 and 1,890 of 2,402, with 16,521, 8,154 and 5,662 datagrams against 10,532, 10,747 and 8,356. No gain that shows, so not adopted. |
| Send the walk with its question | Not built. It makes one round of three only where a wait has one other host. |
| Neighbours send each other their posts' times once a turn | Not built, and the next to try. A walk would then ask nothing about posts, so a hop is one round and one message. |

## Wrong guess

That ordinary generations have no causes, and so can be left out at no cost. In two of three runs without the patch, over 80% of all generations had one, perhaps from cores of unequal speed.
Rankings sum those causes, so the patch walks every generation while its samples have a cause beyond jitter, and that was nearly always. Even so it loses a few at the onset,
which its second test shows by failing. Sampling needs rankings in which a sample's causes stand for the generations that were not walked.

## Rounds, not walks

On an idle machine, 24 ranks and all of lastin had 24 cores, at about 420 sums a second with ten exchanges before each. Hosts were namespaces, and a plain and a profiled job
took turns of 0.4 s. Each figure is the slowdown in percent: the mean and range of six pairs. [alternatives/walk_trials.patch](alternatives/walk_trials.patch), on dde5fca, has the switches.

| | As twelve hosts | As one |
| --- | --- | --- |
| Unchanged | 31 (22 to 40) | 9 (0 to 16) |
| No skims of ordinary generations | 31 (16 to 62) | 7 (5 to 11), where unchanged read 7.5 |
| No walks at all | 3.4 (-2 to 7) | 3.9 (2 to 8) |

So walks are nearly all of the cost, and leaving out about half of them gains nothing. A beat's walks take as many rounds of messages as the longest of them, and each round takes
cores again. That makes the next generations unusual, and so they are walked in full. The cure is fewer beats with any walk in them.

| On top of the row above | As twelve hosts | Counts, of one run of 2 s on four hosts |
| --- | --- | --- |
| Unchanged, half an hour later | 26 (21 to 40) | |
| Roots begin walks together, in every fourth beat | 14 (10 to 22) | 1,600 wakings by datagrams, from 2,717 |
| Peers are not asked about an op that is usual but for its lost core | 14 (8 to 17) | 99 to 223 such surveys, from 315 to 464 |
| Timers are served in turns | 12 (9 to 17) | 9 wakings by timers, from 169 |

All three were adopted, the last two for their counts alone. Every generation that had a chain still has one.
The finished build, timed alternately with the old one, read 15.0 (9 to 26) for 25.6 (17 to 44) in twelve pairs each. As one host it read 7.5 (4 to 12) for 7.0 (4 to 16) in nine, which is no gain.

**The price of the first** is that a record is saved up to 120 ms later, and so a host that crashes can take that much more with it. Nothing waits where that could cost more:
on one host, once ranks have ended, for 3 s after a walk that waited 80 ms for answers, and while any host fills an eighth of a ring of entries or stacks in a turn.
So a dense program, of over about 80,000 calls a second in a rank, gains nothing.

| Not adopted, each on top of those three | As twelve hosts | Why not |
| --- | --- | --- |
| Slices of 2 ms for agents | 17 (11 to 23) | Worse |
| After a datagram, sleep to the next multiple of 0.5 ms | 10 (6 to 13) | Each round then takes that long, so a long path would use up its 0.2 s of asking. It needs a way to tell such walks apart. |
| Agents and shipper on fixed cores | 8.0 (7 to 10) | Hosts that share no kernel cannot crowd each other's cores, so this probably gains only on a test bed. As one host, with collectors and longer slices, it read 6.6 (4 to 11) against 7.5 (5 to 13). No timed or fault test has run with it. |
| All three, and fixed cores for collectors | 7.6 (5 to 11) | |

On one host with 4 ranks at 600 sums a second, the agent takes 30 ms of CPU a second, each collector 9 to 12 and the shipper 7. The agent's largest part, about a seventh, is the search of rings by time, which already prefetches.
