# delays-lost-among-workers

Fixed, but for delays that only reorder queues. Found by a model testing 1593be0, and by `tests/sim/one_delay_test.cpp`.

## How it showed

Random coupled programs are replayed with and without one long delay. In 1,000 seeds, 30 barriers had a delay on one node
as their cause although it changed nothing, and 742 charged a delay on all nodes several times. A few missed it.

## Causes and fixes

- Excess that an op's kind had seen before any barrier's trigger no longer counted for its precondition, so a slower barrier
  lost it in a queue. It now counts while the worker's branch has no newer delay, which it would hide.
- A delayed side branch catches up, and then hands a worker to the path. `AbsorbedDelays` removes a cause that was mostly over
  before its generation began, if one recent generation in 16 was as long without any.
- What all nodes lost alike was charged again whenever a path passed another node. The time that two such runs share is
  now charged once. So is the time that two paths queued behind one hog.
- A peer whose overdue op had not ended answered with an earlier, quick run. It now answers with the overdue one.

## Test

`OneDelay` in `tests/sim/one_delay_test.cpp`. It demands nothing where the delay also made generations earlier by a like amount,
and no scope where the nodes had it at different times.

## Cost

256 bytes for each barrier at its root. An old delay that slows a generation by less than the program's rhythm does is no cause.

## Still open

A delay can leave the queues in another order for good, so that later steps each take a little longer and no run on their
paths is unusual. Only a second run could tell that. And where nodes have one delay at different times, it can be charged to two of them.

A cause of all nodes now also leaves out the time that one node was charged with before (`OneFirst`), which mended 4 of the 18 failing runs of seeds 2000 to 2999.
Six of the rest are double charges in which the later cause is a node's. Taking the shared time off those [broke another promise](cause-is-less-than-its-links.md).
In the others a hog's pieces add up to under half of the loss, or to a loss that there was not. The four that were looked at have two or three workers that are seldom idle.

Seeds 7000 to 7999, which no fix had seen, fail in 1 run with a delay on one node and in 5 with one on all, as they did before. Three are double charges, and two have a wrong scope.
In the first, the op's ordinary runs also count as occasional, on a worker that is never idle, and are summed with the delay.

Since then, time that any two nodes lost in one op at once is charged once. A node's cause stays the sum of its links, and its typical time takes the shared part (`SideBySide`).
Of seeds 0 to 999, that leaves one, 915, in which a hog's pieces add up to under half of the loss.
