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
