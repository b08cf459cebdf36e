# Restarts of agents

A model that had not written [the recovery of agents](../agent-recovery.md) read it, and then killed, stopped and cut off lastin's parts under real jobs.
Four namespace hosts ran a program with marked or unmarked steps, two halves, a communicator made in each step, and an 80 ms delay in every tenth.
A reader listed records throughout. All were held against the ranks' own logs. The machine was busy with builds.

## What held

| Promise | Seen |
| --- | --- |
| A saved record never changes | In about 25 jobs none did, and `verify` passed. |
| Last ranks, durations and causes are right around a recovery | None differed from the logs. |
| Saving again within 5 s | 0.2 to 0.7 s after kills, double kills, lost keepers, and kills during a cut, a pause or an outage of the collectors |
| A killed agent in `MPI_Init` or `MPI_Finalize` costs nothing | In 11 jobs |
| MITgcm, with three kills | All 70,426 generations saved, 700 steps of 700, and the same bits as alone |

## What was mended

| Find | Cause | Now |
| --- | --- | --- |
| A healthy run with 1,000 communicators dropped 22%, and one with 2,000 60%. The last release saved all. | An unusual generation was walked in full or dropped. | It is skimmed first. In runs of 50 steps, none was dropped with up to 5,000. |
| Eight kills at 33,000 generations a second dropped 8,980, and later steps had only estimated numbers. | A successor went back less far than the writer's wait before it seals. | None dropped. |
| After a kill during an outage, 44 marked steps lost their communicator, and made up a barrier `lastin_step`. | The wait for a barrier's name counted from the step's end, which was long past. | It counts from the first reading. |
| A stopped keeper and agent left the agent and a collector behind, and held the launcher for 30 s. | The rank killed only the keeper. No test reached that limit any more, since the keeper now replaces a stopped agent first. | It kills their process group. |
| A keeper that was killed in `MPI_Finalize` cost 6 s. | Its agent took that for a rank's order to die. | The agent finishes alone. |
| Under TSan, the agents of a replaced keeper all died. | That keeper was forked from a process with threads. | The shipper and the sampler end first. |
| By reading: any error in an agent, or a long stop while communicators change, ended the recording. | Neither led to a successor. | Both do. |

## What is open

- A keeper that is killed inside `MPI_Init` leaves the job unrecorded, which lastin says.
- Under TSan, at 5,400 new communicators a second, a root once saved nothing for a minute after a kill. Its reviews look at each waiting communicator five times a second, and are now paced by
  what they take. That cause was read in the code, and not measured.
- A successor cannot date a rank's early end before it has a clock. In the simulator it then listed that rank with one that ended a second later.
- After two outages with kills, 21 of 360 steps said that a rank marks no steps, though all did. Their numbers and causes were right. That has [been mended](../steps-from-facts.md#marks-in-an-outage).
- Of 2,500 seeds of random kills in the simulator, 412, 856 and 2487 charge an earlier delay twice. They do so without the kills too. That has [been mended](../delay-charged-twice.md).
