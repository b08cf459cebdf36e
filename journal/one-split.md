# One rule for blame

## The problem

"Did all nodes do alike?" was decided in four places, each with its own thresholds: for one run under MPI, for seldom work, on the runtime, and for steps.
Mostly it was a verdict. So when all nodes lost some time and one lost more, one of the two amounts went to the wrong party or vanished.
Each fix had moved a threshold: see [own-delay-after-common-one](bugs/own-delay-after-common-one.md) and [slow-rank-in-radiation-unseen](bugs/slow-rank-in-radiation-unseen.md).

## The rule

`split_excess` in `src/blame/split.h` takes an excess and what is known of it, and gives five amounts that add up. Callers still decide which amounts are large enough to be a cause,
since that depends on how well they can measure. The common part is the hard one. These were weighed on examples, and only the last was built.

| Common is | Fails when |
| --- | --- |
| The peers' mean, or their longest | Two slow ranks hide each other. A slow host has many. |
| Their median | Two slow hosts of three read as "all ranks". |
| What three quarters lost | Ranks scatter, and the last is charged for half of the others. |
| The median, up to twice what three quarters lost | Over three quarters of the nodes are at fault. No record can tell that from the op. |

The last node of a common delay is always beyond the median. It has no part of its own within four spreads of the quicker peers, and that allowance is kept between 4 and 25% of the common part.
The floor was first a twelfth, which lost a step's 2 ms beside 40.

Under MPI the peers' times travel as a histogram, which hosts merge in bounded space.

## Two causes for one op on the runtime

Peers are asked about a cause's eight largest runs and a sample of the rest. The node's cause keeps its runs' whole length, and takes the common part as typical.
So it is still the sum of links, which subtracting [had broken](bugs/cause-is-less-than-its-links.md). The same now takes out time that an earlier record charged to another node.

No span is stored. Readers get a cause's spans from its chain, so the format is unchanged.

In `OneDelay`, 4 of the 2,000 runs of seeds 0 to 999 failed before, and the two of seed 915 still do.

## A node that has fallen behind

Four nodes lost 20 ms in each of twelve runs with no message between them, and one lost 10 ms more each time. A peer answered with the run that overlapped most,
so that node's last runs met healthy ones, and it was charged 180 ms for 120. These were weighed on examples, and the last was built.

| Hold it against | Fails when |
| --- | --- |
| The peers' sum over the same time | The spell is one of time, such as a slow file system: a slow node makes fewer runs in it, and is charged a fifth of its loss. |
| The peers' k-th long run since the chain began | Each generation's chain has only one of the runs. |
| The longer of the run at that time and the one with that count | A peer's one long run excuses two: the node's own delay at that time, and its share later. |
| The one with that count, unless the one at that time fits twice as well, and each only once (`RunMatcher`) | Nodes run the op unequally often, or lose under a millisecond a run. Then only the time counts, as before. |

A count is made only for a run that lost a millisecond. In a summary it takes the place of the peer, which an op does not have, so healthy messages are no longer.

## What went wrong on the way

- Any overlap with an earlier record's run counted at first. Clocks that drift made 75 ns of one between two steps in lockstep. It must now be a millisecond and a tenth of the cause.
- `top` charged 265 ms for 215. It took a node's causes to hold the drift of all, as they used to, and gave that to the op once more.

## A phase of short ops

A step's phase that the usual step lacks, if it is all short ops, has no peers' times. The sum of a rank's margins stands for how much sooner they were done (`charge_new_phase`).
That sum once had to be a quarter of the phase, so a rank that cost 8 ms of 48 was not named.
