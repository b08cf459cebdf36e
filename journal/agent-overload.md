# Agents that are too slow

## The problem

Two hosts made and freed 44,000 communicators a second, while the root's agent shared its core with four busy loops. It fell behind until the ranks had overwritten
the makings, which stopped the recording and left the rest pending. Separately, the budget for walks refused the newest unusual generations, and 1,000 communicators took most of a core.
All figures here are of single runs on a crowded machine.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How is a backlog dropped? | By a new epoch, in which each agent first skims all that is unread. That also forgets queued messages and walks, and all hosts drop about the same range. | Each agent dropping arrivals as it reads. That still costs a message for each communicator, and hosts would drop different ranges. Weighed by reading. |
| When? | When rows are 4 s old as they are passed on, and no younger 2 s later. Sooner if 32,768 freed communicators wait, or the ranks' spill fills. | By the length of turns. A stop looks the same, and the backlog may be in another agent's queue. |
| Which walks go? | The oldest that have not begun, over all barriers. | A reserve for recent ones, which would drop the middle. |

## Wrong guesses

- That skimming is cheap. It cost as much as reading, about 5 us a communicator, in misses on a tree of thousands. Forgetting each once it is freed made it 1.2 us below the root, and about 2 on it.
- That a slow agent has long turns. The root kept up with its own ranks, but took only 128 KiB of its child's rows between two turns. Within 3 s, 134,000 communicators waited.
  One checkpoint of those took 2 s and a successor's start 3 s, by which time the spill had come round. Hence the earlier decision when it is crowded.
- That agents skip equally far. One that had skipped further kept the other's rows for communicators that it had forgotten, in 389 MB.
- That a walk which skims is short. It skimmed only once its chain was full, and brief calls make no links. In an overload it now skims after 64 stretches.

## What it gives

| Case | Before | After |
| --- | --- | --- |
| The job above, for 25 s | Recording stopped | 23% saved, the rest dropped, none pending, and the run reads `ended`. The agent took 279 MB at most. |
| 1,000 communicators, each used ten times a second | The agent's thread took 52% of a core | 39%, from skimming sooner. The shipper takes 12% and the three collectors 30%, as before. |
| 5,000 communicators, of which one is used | 2.2% of a core | 0.6%, since only those that have changed of late are reviewed |

## What is left

With a thousand barriers in use, each still has its own batches, and walks over the same calls are not shared. Checkpoints write down idle communicators too.
An agent that is too slow even to skim cannot number the generations, so that still stops the recording.
That happened with a quarter of a core, for 53,000 communicators and as many persistent collectives a second.
The agent then goes on from each rank's latest change, and counts the world's generations as dropped, since that slot is never reused. This was tested in the simulator only.
Other communicators that it knew are now counted too, since a rank publishes each slot's whole id. The 16 bits in its tally would match by chance.
