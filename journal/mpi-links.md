# Finding what an MPI call waited for, without riding on its messages

**Problem.** In the runtime a message carries the op that sent it. Under MPI nothing may be added, so the two ends must
be paired afterwards, at 175,000 calls a second a rank.

**Options.** Both were built, and `bench.mpi.waits` judges both by the program's own clock.

- *Count messages* (commit e055d2c). Each rank counts sends and receives by MPI's ordering rule, and asks the other end about
  calls of 25 us or more. It is exact for messages, but every event must be interpreted as it happens, and every kind of call needs a
  rule of its own. Files, windows and persistent collectives had none, so their waits were the waiter's work.
- *Match by time.* A call notes a key for what it sets going and for what it awaits. Only when a walk comes by does the agent
  look for the peer whose fitting post came last before the call returned. If much of the wait is still unexplained, it looks for a peer that was
  away from the library, or off its core, for that long. A new call is one row of `calls.def`. Chosen.

| MPICH 4.0, 4 ranks | Delays | Right | Outdone by a real stall | Unknown | Wrong |
| --- | --- | --- | --- | --- | --- |
| Counting, `--rounds 5` | 3,920 | 2,305 | 49 | 664 | 902 |
| Counting, only all-to-all and rooted collectives, waits and tests | 860 | 837 | 0 | 19 | 4 |
| By time | 784 | 784 | 0 | 0 | 0 |

The first design needs 20 runs of an op before it judges one, so it got five rounds. With one it was right 10 times.

Matching by time can pick the wrong one of two messages from one peer, but it still picks that peer, at a moment when it was on the path.

**What the table-driven test found in the first version.**

| Symptom | Why | Now |
| --- | --- | --- |
| Under MPICH 5, a waiter was blamed for 14 of 820 delays. | MPI 4.1's buffer flushes and `MPI_Request_get_status_all` and its kin were not wrapped. | They are. |
| Between hosts, 6 delays in 820 were lost in split collectives and locks. | Ranks that one post released post again within the clocks' error, so the path circled among them. | A walk never returns to a thread later than it left it. The second half of a split collective posts nothing. |
| An independent write was its own cause. | It queued for the file's lock. | Of calls on one file that last alike, the one with the largest count is taken for the holder. Taking the first to end still named a waiter in 4 of 64 long writes. |
| A bystander was named. | It lost its core in the next collective, while the delayed rank was still at work. | An absent rank goes before a pause in an unrelated call. |
| On a noisy machine, 15 waiters in 1,640 were named for 0.1 ms. | Their call's baseline had learnt the waiting, so nobody looked for an absent rank. | Over 1 ms is always looked into. |

**When a generation ends.** Ranks leave at different times. The last entry is the one moment that the reduction knows, so time
inside the collective falls to the next generation, as the way down the runtime's tree does.

**Wrong guess.** A millisecond between two polls began a new wait. A rank that lost its core while polling then had its whole wait
counted as work. A pause now has to outlast the polling before it.
