# A check of the one rule for blame

By a model that had not written it, at f06a1ec, against 0.2.0, on four cores of a busy machine.

## The promises

1. A rank that is charged lost at least half of that.
2. One delay is charged once.
3. What all ranks lost goes to the op, and what one lost beyond that to the rank.
4. A core that another program took is neither lastin's nor the op's.
5. Slow ranks do not hide each other, and a component has its own peers.
6. What cannot be known is `unknown`.

## What was run

| Run | Result |
| --- | --- |
| 13 mixes of work, sleep and hogs on one, some and all of four ranks, by the ranks' own clocks; with one agent and with four | No healthy rank was named. Two ranks that lost 10 ms beyond a common 30, and one that lost 4 beyond 60, were named with one agent, and not by 0.2.0. Both versions [missed one mix](../bugs/lost-cores-hide-own-delay.md). |
| The same on two components of one executable | [A healthy rank was charged.](../bugs/components-share-their-peers.md) |
| 28 faults in a model's physics, solver, output and diagnostics | All named, by both versions |
| LAMMPS, with five hogs and five stops of 150 ms | Each struck rank led its steps' causes. Hogs were charged 72 to 103 ms, where the kernel counted 101 to 110, and stops 150 to 154. 0.2.0 did about as well. |
| MITgcm's coupled case, struck alike | The struck rank led in nine. The tenth, a hog on the ocean, cost the atmosphere 8 ms. Another job shared the cores, and the run of 0.2.0 could not be judged. |

The gate showed [a miss](../bugs/stalled-waiter-follows-earlier-message.md) and [a wrong answer](../bugs/slow-poll-is-work.md), and the simulator [a paused relay](../bugs/paused-relay-hides-peers.md).

## The changed tests

- `causes_are_their_links` passed nearly any pair of causes on a folded chain, and any pair that lacked time. A pair may now lack only what earlier records charged for the same time,
  and have more only if one of its own links is in the fold. `tests/e2e/test_cause_checks.py` shifts true pairs by a microsecond.
- The test of a brief stop on the C API passed with no cause at all. It now asks for half of the stop.

## On the runtime

A node that fell behind in a spell of all nodes was charged 180 ms for 120. [That is mended](../one-split.md#a-node-that-has-fallen-behind).

## Not tried

Separate machines, more than four real ranks, and the cost of asking all hosts.
