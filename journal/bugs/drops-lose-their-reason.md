# drops-lose-their-reason

Fixed. Found by a model testing 1593be0.

## How it showed

Drops behind a paused node were stored as "records came faster than they were sent".

## Cause

They reached the inbox one by one behind a full buffer of records. A full inbox or outbox replaced the reason with its
own.

## Fix

The inbox joins drops of one reason into a range. Both have spare room for ranges that bring a reason.

It came back with the new reason for [bursts](burst-dropped.md): the recorder forgot that a node had held it up as soon as its backlog was short, and the drops come
only behind the backlog's last record. It now remembers until they are given. The listed script showed that.

## Test

`test_drops_behind_a_paused_node_name_it_though_the_barrier_has_stopped_since` in `tests/e2e/test_pipeline_outage.py`, and
`DropsThatFollowAFullBufferOfRecordsKeepTheirReason` in `tests/store/writer_test.cpp`. The outage test there expected
such drops to lose their reason, and now expects a bounded number of ranges.
