# One beat for all of lastin's threads

[bursts.md](bursts.md) has the design that followed. When this was written, of what is here the product only serves timers in turns. [cost-of-walks.md](cost-of-walks.md#rounds-not-walks) has later figures from an idle machine. The beat still follows the wall clock, and a beat that the ranks give is not built.

## The problem

On a full node, all ranks wait while any thread of ours holds a core. Which threads wake, and why?

The job was a stencil with ten halo exchanges before each sum, at about 550 sums a second: 8 ranks and all of lastin on 8 cores, with namespaces as hosts.
Slowdowns are of a plain and a profiled job that take turns of 0.4 s, in three pairs, with one standard error. Other work ran on the machine's other cores.
**The same build read 23.3% and, six minutes later, 11.6%**, so those errors are far too small, and no difference below is established.

As four hosts, by each thread's `schedstat` over two seconds of one run:

| Threads | Times on a core, a second | CPU, ms a second | Woken by, from reading the code |
| --- | --- | --- | --- |
| Four agents | 1,078 | 100 | The beat, which is 100 of those; the core's timer; datagrams |
| Main threads of three collectors and the launcher | 102 | 25 | Writes, peers, maintenance, inspection |
| Their other threads | 58 | 7 | Requests, and the status file, once a second and off the beat |
| Shipper | 36 | 8 | Every beat, though it sends in one of ten; replies |
| Watchdogs and stop samplers | 4 | 0.2 | Overdue stretches |
| Keepers, standbys, relays, wardens, guard | 0 | 0 | |

## Trials

[alternatives/beat_trials.patch](alternatives/beat_trials.patch) has the switches. As four hosts, each on top of the row above:

| Change | Agents' times on a core | Slowdown |
| --- | --- | --- |
| None | 1,078 | 23.3 +- 0.8 |
| The core's timer is served only in turns | 1,296 | 18.5 +- 1.7 |
| Each agent on a fixed core | 1,096 | 11.5 +- 1.2 |
| Turns 80 ms apart | Not caught | 10.0 +- 1.7 |

**A wrong guess:** that acknowledgements, heartbeats and ticks are much of the waking. Without their timer an agent still gets on a core 11 times a beat or more.
That leaves datagrams, probably of walks, and preemption: this count does not tell the two apart, and an agent asks for slices of 0.5 ms.

## Fixed cores only where none is idle

A fixed core would take a rank's although the job had left one spare. [alternatives/home_cores.patch](alternatives/home_cores.patch) reads `/proc/stat` about once a second,
and holds the agent, the shipper and a job's collectors to a core each only while under half a core is idle.

| Slowdown | As four hosts | As one |
| --- | --- | --- |
| Unchanged | 11.6 +- 1.3 | 3.9 +- 0.1 |
| Agents and shipper | 10.6 +- 1.6 | |
| With the collectors' main threads | 8.5 +- 1.5 | 6.6 +- 0.2 |

It was left out, since it read worse as one host, and neither its own unit tests nor any timed or fault test has been run with it.
A held agent also cannot leave a core that a real-time process takes.

## Next

1. Time that patch on separate machines.
2. Cut the rounds of messages in a walk.
3. Let the agent wake the shipper, only when there is something to seal or send.
4. Take the beat's phase from the run's clock, which the ranks' collectives already bracket. That needs no system call in a rank and no shared communicator,
   and goes on in a stall. Collectors would have to follow the writes. On one machine it shows a gain only if wall clocks are skewed on purpose.
