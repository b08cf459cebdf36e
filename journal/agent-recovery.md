# Agents come back

## The problem

One host's agent was killed five seconds into a job, and nothing more was saved on any host. A cut of 130 s did the same, and so did a
pause of a minute under a solver. The lost generations read `pending` for ever. Agents shared the application's fail-stop lifecycle, were
started only in `MPI_Init`, and kept in memory the one copy of what each communicator is.

## Options

These were weighed by reading. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who forgets when one agent dies? | All. They share an epoch, and end when they hear of a later one. | Mending each conversation. Rows, walks, surveys, name claims, baselines and the census would each need a resend of their own. |
| How does a survivor forget? | It exits, and its keeper forks another. | A new `Agent` in the same process would keep its symbol tables, but make two ways back, of which the rarer is the one that matters. |
| Who knows the live communicators? | The agent, in a checkpoint every 4,096 arrivals. | Ranks could publish them. That adds work to the probe, and says only what lives now, so nothing could be read again. |
| Where does a successor begin? | At a checkpoint that is 5 s old, or the oldest that the rings still hold. Each root skips what its log holds. | Agreeing on one generation drops all that was on its way, and needs a round of messages. The reduction already meets at the highest first row. |
| Where does a log end? | In a redo log that is written before any send. | Asking the collectors. One that is down may hold an entry that the others lack. |
| What does the node timeout do? | It prints a line. | A new epoch at the timeout would stop the barriers whose hosts all still answer. |

The time between checkpoints follows the ring and not the clock. So at 40 generations a second a successor reads 100 to 200 s again, which
also gives it its baselines, and under a solver up to 49,152 arrivals.

## What it gives

| Case | Before | After |
| --- | --- | --- |
| An agent of three killed after 5 s of 140, at 40 a second | The rest pending | 5,347 of 5,347 saved |
| An agent stopped for 60 s of 90, at 100,000 a second | The rest pending | 3.13 million saved, 6.15 million dropped, none pending |
| Eight hosts and 200 random faults, at 40 a second (`tests/history/night.py`) | | None dropped. Saving again after 0.60 s at the median, and 1.41 s at most. |
| The same with no work in a step, which on four shared cores made about 2,000 a second | | None dropped; 0.71 s and 1.31 s |
| At 40 a second, with keepers killed along with their agents too | | None dropped; 0.39 s and 0.63 s |
| The same with a core for each rank and shared memory (`--fast`), at 117,000 a second | | 0.11% of 30 million dropped; 0.44 s and 1.27 s |

The first run of that last row read 3.36 s and 5.19 s, and so failed. It watched by `lastin runs`, which by then took 2 s a call. It now lists one generation, which takes 10 ms.

## What was wrong at first

- The previous trigger was taken from a batch's column of times, which is zero for a walked row. A successor's first generation then lasted
  from the run's start, and blamed every delay so far. The simulator's random kills showed it at once.
- A communicator that one host has finished and forgotten is awaited for ever by a host whose checkpoint is older. A question to the child
  was drafted. It is simpler to give it up when a later one's rows come, or after five seconds in which all agents answer.
- A walk was taken to cost 60 ns an entry and 30 us a record. With 1,000 communicators on a busy machine, a profile showed over three times
  that. The budget now also charges what walks really took.
- Unusual generations first had half a core. That dropped 6% of a healthy run with 1,000 communicators, whose first generations have no
  baseline. With 85%, one run dropped none, in 132 MB. With 5,000 it drops a quarter, and leaves none pending. Both still take a core,
  since the walks of barriers that span the same calls are not shared.
- A successor began at the last checkpoint but one. Under a solver that is 80 ms back, and the writer seals every 400 ms, so each kill dropped
  some generations, after which unmarked steps had only estimated numbers. It now keeps up to 13, and asks the ranks to keep the oldest the
  moment it is born. Holding the rings back all the time was not tried, since ranks would then copy to their spill in a healthy run.
- An unusual generation was walked in full or dropped. With half a core for that, on two busy cores, a healthy run with 1,000 communicators lost 22%, and one with 2,000 lost 60%, where
  the last release had saved all, seconds late. A larger budget only moves that limit, since full walks cost the square of the count. They now skim first.

## A keeper that dies with its agent

Nothing started them again, and barriers rooted on that host read `pending` for ever.

| Option | Verdict |
| --- | --- |
| Another host marks the rest as dropped. | It cannot know what the dead writer had sent to one collector, nor the generations of communicators that it has no part in. |
| A rank holds the redo logs and starts a new keeper. | It alone would outlive `pkill -9 lastin`. But it must spawn in mid-run, hold all its host's timelines, and watch for the keeper's end. Weighed by reading, and not built. |
| A sleeping fork of the keeper waits for the end of a pipe that only keeper and agent hold. | Chosen. That end proves both dead, so there is still one author. It has its own name and command line, so `pkill -9 -f lastin-agent` spares it. |

The standby's copy of the epoch is stale, so that is now in a redo log. Forking a new standby before each agent would have left a moment with none, just after a kill.
It stays in the keeper's process group, since killing that is how a rank ends an agent that hangs.

## Totals

A successor threw the open window away, on every host, and windows on their way to the first agent were lost. The ranks' sums outlive it, so it needs only their values at the window's start.
Windows are sent again until the fixes say that the first agent has had them for 5 s, and the writer notes each rank's last one together with the entry, and so takes it once.
An acknowledgement for each window would have been one more message in a healthy job. Time off the CPU is summed by the agent, from a ring of 4,096 marks, so it is written down every 2 s.

## What is left

A step with no collective is walked once, so the few that were on their way are dropped. If a keeper, its agent and its standby die at once, [the ranks bring them back](ranks-restart-helpers.md).
[agent-overload.md](agent-overload.md) has what happens when agents are too slow.
