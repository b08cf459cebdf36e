# One time line for an MPI job's hosts

## The problem

Agents compare arrivals on different hosts, and a walk asks other hosts what they did at some moment. Both need one time line, with a
bound that holds. At first its only source was the agents' UDP messages: each parent tells its children the run's time as an interval, so
every level of the tree adds half a round trip. The agents had only ever run on one host. In the simulator, on 512 hosts with links of
20 us, the median bound was 86 us, which is four generations of a solver.

## Options

| Source of the bracket | Median bound with links of 5, 20 and 100 us | Cost |
| --- | --- | --- |
| UDP alone | 29, 86, 393 us | A fix on each edge every 160 ms |
| And the first host's times in its latest collectives, passed down unchanged | 5.9, 5.9, 5.9 us | About 600 bytes more in a fix, and one rank's last 768 entries read |

The second won. No member leaves a barrier before all have entered, so the first host's entry precedes my exit, and my entry precedes its
exit. Those are the two sides of the `Bracket` that UDP already feeds, so the rate is learnt from both and UDP remains for programs with no
such collective. Each host is compared with the first directly, and the depth of the tree drops out. The bound is about the
collective's own latency, here 4 to 5 us.

Two more were considered and not built. Exit times in every row would give the root a bracket for each generation, but cost a store on the
rank's hot path and bytes in every row, and the result would have to travel back for walks. A ring of its own for these calls would cost the
same store. As built, the mark is a field of the `leave` entry that was zero before.

## What counts as synchronising

Blocking `MPI_Barrier`, and blocking `MPI_Allreduce` with a positive count and `MPI_SUM`, `MPI_MAX` or `MPI_MIN`, that succeeded, on an
intra-communicator. A count of zero may return at once, a logical operation could in principle finish early, a user's operation may have an
empty type, and each side of an inter-communicator waits only for the other. Leaving a call out costs only sharpness. Calls are matched by
their generation's key, and a match that the present bounds rule out is ignored.

Only the first rank of each host is read. A host whose first rank always waits long gets a loose bracket on one side, and one that shares no
communicator with rank 0 gets none.

## What the simulator and the property tests found

| Fault | Seen as | Mended by |
| --- | --- | --- |
| The error between two knots was the larger of theirs, but a drifting rate bows the truth away from the line | 18.1 us off with a bound of 16.4, with pauses of up to 20 s | Adding the most that the bow can be. A first guess was rounding, since the shrunk case missed by 3 ns. |
| Fixes ceased when the first host's ranks ended | A job of 19 ms on lossy links lost all 291 generations | An agent without a usable fix asks for one |
| With a bound longer than a step, a message's next post passed for the one awaited, and the walk came round to the same wait and passed over it | Stops of 4 to 70 ms saved with no cause | Looking for a stopped rank on the second visit |
| An agent answered a question without reading up to the moment asked about, by its own error | A delay of 2 ms with no cause | Allowing for both hosts' errors |
| An op that ended about the previous trigger was charged again | A second cause of 2 ms in the next generation | Charging only what lies after that trigger |
| The review of missing arrivals gave a barrier to each communicator whose rows were merely on their way | A communicator made in each step fell into many barriers | Reviewing only the earliest of a kind |
| Ties were listed beside the subtree that stood for them | 55 stored bytes a generation on 32 hosts | Listing 8 at most in a short generation, or else only the subtree: 6 bytes |
| A rank whose ring was set back simply stopped arriving | Half the generations, and a clean end | Ending as incomplete if any member is ahead of another |

## The first estimate

On a real full node, over UDP, a rank lost 2.5 ms in generation 59 and was last. The record had no cause, and a bound of 1.6 ms. In 70
more such jobs no bound was over 86 us, so I looked for ways to get that bound in the simulator.

| Way | Seen as | Mended by |
| --- | --- | --- |
| All six first round trips are lopsided by 3.2 ms, so the first estimate is off by 1.6 ms, and is worked off at 1% | Of 1,920 early delays of 1.5 to 3 ms, 171 had no cause, and 227 an `unknown` one. The generation looked 1.6 ms shorter than it was. | Collectives now bracket the first estimate too: they used to need a knot to convert ticks. While the error is over 250 us, an agent waits up to 80 ms for them. All 1,920 are named. |
| Agents take 1.6 s to find each other. The first line between knots reaches back to the origin, and has that end's error. | A true estimate, with a bound of 1.6 ms on the first 40 ms of the run | Knots at halving distances before the first reading: under 100 us |

My first guess was a missing baseline, since without one an op must have kept the others waiting for 1 ms. It was half right: with a
baseline, 60 of those delays were lost all the same. But it showed that a stall of 2.5 ms in an op of 100 ms with no baseline had no cause,
on any clock. A stall that the rank measured itself now counts without the others' word.
