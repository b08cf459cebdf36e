# What a successor knows

**Problem.** An agent's restart lost no generation, but changed what is built on them. Five bugs had one cause: some state was in no redo log.
Testers found them on real jobs, and `tests/less_evidence` had no check that a restart loses no step.

**Each piece of an agent's state, and how it comes back.**

| State | A successor |
| --- | --- |
| Names of calls and ops | Names them again in the logged order |
| Symbols | Has the program's file open, and the places that were looked up |
| Open marks, and which ranks keep meeting | Has them in the checkpoint |
| Timed calls, totals, and steps that are walked from their marks | Has the state and the unsealed pieces, which change together |
| Ranks' early ends | Has them in a log |
| Time off the CPU | Reads it from the rank, which now sums it |
| Baselines, and what is usual at a barrier's places | Learns them again, from each op's last 16 runs and the generations that it replays |

**Names: three options.**

- A name with all the frames depends on nothing but the call. It would rename every call that is over five frames deep, in scripts that follow the last release, and stacks of 30 frames do not fit a name. Not built.
- Naming each rank's ops in the order of their first runs needs no log. It is not enough where two ranks of a host, or two hosts, come to namesakes in different orders. It is kept, since it also makes a name the same after a pause.
- A log of the names themselves would have to hold the frames too, since a later namesake is named by how it differs. A log of the order holds a few bytes an op, and stays right however naming changes. This won.

**Word that comes late.** Two decisions went by when word came: a communicator's name, and whose steps are `step`.
The first now waits for a roll call. For the second, holding the facts back on the first agent would have hidden a healthy component's counts for as long as a host is lost,
and changing their times would have moved all else that goes by them. So each piece says whether it was saved in an outage, and readers put the decision off.
Both waits have a limit, since a job can outlive a host.
