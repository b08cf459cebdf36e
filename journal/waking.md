# Who listens to a node's socket

## The problem

A node must pass on arrivals and triggers even while its worker runs an op, so something other than
the worker has to be able to read the socket. It must also cost next to nothing when the worker is
idle.

## First design: a background thread hears whatever the worker does not

An idle worker and a background thread both waited on the socket with `EPOLLEXCLUSIVE`, the worker
first in line. While an op ran, every halo, child's arrival and walk woke the background thread. I
expected that to be free, since it happens on another core.

That was wrong. corrin at 4,000 steps a second took 445 us a step instead of 250, with profiling off.
lastin's own chains showed why: a link waited 60 us for an op on the same node. The sender pays for the
wake-up inside `sendmmsg`, since it must interrupt an idle core, and in a virtual machine that is tens
of microseconds. The woken thread then held the lock that the worker needed at the op's end.

## Second design: nobody is woken unless it matters

- Until a member has arrived, nothing that it is sent can move its barrier, and kernel stamps keep the
  order of what it reads later. So datagrams stay in the socket during an op, unless the node is on call:
  it has arrived somewhere, relays for others, has an effect that waits on mail, or is moving bulk data.
- The profiler's messages are chores, done eight at a time while the worker is idle.
- The timer fires up to 30 ms late, so that a thread which is awake anyway gets there first.
- A program that makes no ops listens on its own thread inside `wait()`.

Mean step in us, three runs each in turn, on one 8-core machine:

| Workload | First, off | First, on | Second, off | Second, on |
| --- | --- | --- | --- | --- |
| corrin, 7 spinning, 4,000/s | 393-406 | 378-396 | 313-327 | 338-352 |
| back to back, 7 | 55-58 | 63-68 | 38-46 | 47-57 |
| back to back, 64 | 582-624 | 624-674 | 443-529 | 552-680 |
| corrin, 250 sleeping | 29,262-29,582 | 29,180-30,334 | 28,479-29,211 | 29,015-30,497 |

The second is faster everywhere, and makes the profiler look worse: the first hid its cost behind
wake-ups. The first design is in the history, as `src/probe/tasks/process.cpp` at the `baseline` tag.

## What was left of the profiler's cost

Switching parts off, 7 spinning nodes at 4,000/s, median of six runs: all on 343 us; no shipping 344;
no walks or records 335; no kernel stamps either 336; no peaks either 330; profile off 321. The runs
spread over 15 us, so only the total and the rough thirds mean anything.

A profile of on minus off was flat. In ns for each node and step: page faults 650, the longer datagrams'
signatures 440, allocation 860, brackets 430, the kernel's receive stamps 690, the ring 430, walks 290.
Three changes followed from it:

- The rings take their memory at start. A first touch costs tens of microseconds here, and a short
  benchmark spends its whole length filling them.
- Clock readings ride at most every 2 ms on an edge.
- Refined typical figures wait for a datagram to ride in. As datagrams of their own they woke every
  node about 40 times in a run's first seconds, and were most of the 3% that 250 sleeping nodes showed.
  After that change the same test read 27,831 off and 27,870 on.

[runtime-speed.md](runtime-speed.md) goes on from there.

## The end of an op

At a 2 us gap the later node came first in only 96.2% of generations. The brackets were not to blame.
Between the body's return and the clock lay a destructor and two cold code pages, each worth a few
hundred nanoseconds after a sleep. Reading the clock in the frame that called the body gave 384 of 384.

About one generation in a thousand to five thousand still lacked the truly last node. To see whether the brackets
were wrong, a throwaway build logged the true time again just after the runtime's own reading. In 10,000 generations
at gaps of 0 and 2 us there were two misses. In both, the node that lastin named had been held up between the driver's
reading and the runtime's, by 13.7 and 39.4 us, where only 33 of all 20,000 ends lagged by over 8 us. So that op did end
last, and the driver's truth was early.
