# follow-does-not-wait-for-new-store

`--follow` did not wait for the first run of a new store.

Fixed. Found by a model testing 1593be0.

## How it showed

It exited with 2 at once: "there is no store".

## Cause

It tried again only for a missing run or barrier.

## Fix

A missing store is `NotFound` too. While it waits, it also bears with a store that is half made.

## Test

`test_a_follower_waits_for_a_new_store` in `tests/e2e/test_status_of_jobs.py`.
