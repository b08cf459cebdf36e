# drops-lose-their-reason

Fixed. Found by a model testing 1593be0.

## How it showed

Drops behind a paused node were stored as "records came faster than they were sent".

## Cause

They reached the inbox one by one behind a full buffer of records. A full inbox or outbox replaced the reason with its
own.

## Fix

The inbox joins drops of one reason into a range. Both have spare room for ranges that bring a reason.

## Test

`DropsThatFollowAFullBufferOfRecordsKeepTheirReason` in `tests/store/writer_test.cpp`. The outage test there expected
such drops to lose their reason, and now expects a bounded number of ranges.
