# Keeping old outliers off the messages

Unfinished. `alternatives/outliers_at_root.patch` applies to 9e7ef0d. It has not been compiled, tested or measured there.

## Problem

On a crowded core a path gets a new outlier in most steps. Each message then carries all eight again ([runtime-speed.md](runtime-speed.md)).

## The patch

At a trigger, node 0 takes the outliers off the summary and keeps them under a number, which messages carry instead.
A walk that folds, or meets an earlier chain, goes by node 0 to get them back. By reading, it is not fit to land:

- Only barriers rooted at node 0 gain, and no foreign ones. The number needs its root beside it.
- Node 0 keeps 16,384 summaries. A fold on an older one drops the generation, so a rare barrier beside a fast one could lose an answer.
- Nothing is taken off a summary that has noted a loss.
- Ops are still judged one by one.

The patch also has a draft of `tests/sim/path_summary_test.cpp`, which has never run: bytes for each node and generation, and a rare barrier
beside a fast one, with and without node 0. Its four limits on bytes are placeholders that fail, to print the true counts.
Its 801 steps are too few to reach the limit of 16,384.

## What stands in the way of judging in bulk

Also by reading. `Tracer::add_link` chooses between a queued op's precondition and its worker by the excess on both paths, and the op's messages carry
the result at once. So the path's position, and the comparison with the baseline that feeds it, must stay on the path. What can leave it is `PathSummary::add`,
which decodes, shrinks and encodes all outliers with three allocations, and the shared pointers in each `Origin` and `RingEntry`.
