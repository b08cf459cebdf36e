# full-disk-status-stopped

On a full disk, `status` showed a job's live collectors as `up` and then `stopped`.

Fixed. Found by a model testing 1593be0.

## How it showed

They were never `failing`, and the job was said not to have ended in good order.

## Cause

A failed write ends the collector's instance, and only an instance had a status to show.

## Fix

The process keeps the last failure, and shows it until it has stored something again.

## Test

`test_a_collector_that_cannot_write_is_failing_until_it_can` in `tests/e2e/test_status_of_jobs.py`.
