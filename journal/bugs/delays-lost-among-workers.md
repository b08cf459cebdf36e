# delays-lost-among-workers

Fixed, but for delays that act through the queues alone. Found by a model testing 1593be0, and by `tests/sim/one_delay_test.cpp`.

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

## Hogs

Time that any two nodes lost in one op at once is charged once (`OneFirst`, `SideBySide`). Taking it off a node's cause [had broken another promise](cause-is-less-than-its-links.md).
After that, 25 of the 8,000 runs of seeds 0 to 3999 failed: 16 were charged too little, 5 were charged although nothing was lost, 3 twice, and 1 had the wrong scope.

- A hog was a cause although the barrier kept its pace (`IdleHog`). Judging each generation by itself mended all five, but made 11 more misses,
  since a barrier that triggers in bursts has its pieces in short generations. A moving average of eight must now be usual too.
- A run that had been charged whole was charged again as a hog on its node (`RunThenHog`).
- A hog that had ended cost too little: its share of the queue was taken only from the ops that began beside it.

## A limit

A delay can leave the queues in another order for good, so that later steps each take a little longer and no run on their paths is unusual. Only a second run could tell that.
Seed 915 had been taken for a hog that was undercharged, but is this too: the barrier lost 0.4 ms while the hog lasted, and 0.2 ms in each of the 90 steps after it.
`tests/e2e/test_worker_queues.py` checks that those steps blame nobody.

## Still open

On nodes whose workers are never idle, a delay changes which ops are ready on other nodes, and the path there queues behind more of them. No link of it is unusual, and
it never meets the delayed node (`tests/e2e/known/test_runtime.py`).

Of the same 8,000 runs, 22 still fail: 20 are charged too little, 1 too much where nodes have one delay at different times (3665), and 1 has the wrong scope (1017).
Four of the misses are new (1027 twice, 1517, 1665), and came with the rule for a barrier that keeps its pace.
