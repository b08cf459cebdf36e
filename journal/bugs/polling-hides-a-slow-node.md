# polling-hides-a-slow-node

Fixed. Found by a model testing f06a1ec.

## How it showed

On the runtime, one node's own thread always works 30 ms and the others' 10. `top` charged it if they called `wait()`, and not if they polled `triggered()`.

## Cause

A poll was no call of the node, so the waiting was part of the stretch, which then took as long on all nodes.

## Fix

Each thread times its own failed polls (`PollLog`), with no lock. A run of them that ends with the event is a wait, unless the thread was mostly on the CPU in gaps of 20 us or more,
had stopped polling long before the event, or goes on asking after it. The wait is taken out of the stretch.

Treating such a poll as a call of `wait()` was weighed first. But the slow node's first poll often succeeds, so its stretches would have had another place than the others'.
So a stretch keeps its place, and its link is the part after the last wait, with the usual work before that taken off its typical time.

## Test

`tests/runtime/poll_log_test.cpp`, and `test_a_node_that_is_always_slow_is_charged_although_the_others_poll` in `tests/e2e/test_own_threads.py`.

## Cost

A failed poll reads the clock. The thread's CPU time, a system call, is read twice for each event and at most every 0.5 ms between. A program that never polls pays one comparison a call.
A loop that computes until its event comes counts as work, and so still hides a node that is always slow.
