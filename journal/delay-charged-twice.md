# A delay that holds up two generations

## The problem

In 3 of 2,500 simulated MPI jobs, a delay was charged for more than it lasted. Rank 3, no member of a communicator, was stopped for 8.6 ms.
One generation waited for it directly, was 7.0 ms longer than usual, and was charged all 8.6. The next waited for the rest of that rank's step, and was 1.5 ms longer.
Its second walk went back past the previous trigger, found the same stop, and charged 1.5 ms more.

## Options

| Option | Verdict |
| --- | --- |
| The root remembers its latest causes by rank and run, and a walk that went back keeps only what they left | Chosen. It is done as batches are handed over, since walks come back in any order. |
| Charge the first generation no more than it was slow by | Not built. Both would name the delay, but every coupled model's cause would shrink by its slack, and a first generation of usual length would lose its cause. |

The price is that the second generation can be left with no cause. Its chain still leads to the delay, and the time counts as `folded`.
