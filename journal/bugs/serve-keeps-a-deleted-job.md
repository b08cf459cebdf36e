# `serve` keeps a deleted job's space

Fixed. Found by a model testing 1593be0.

## How it showed

`serve` answered one request for `/api/runs`, and the job was then deleted. The server no longer listed it,
but still held its three removed files open. The manual says that the files shrink within seconds.

## Cause

Each of the server's channels keeps up to four `JobStore`s with their files open
(src/store/reader/store_channel.cpp), and drops them only when a fifth job is asked about. `JobStore::query`
does not close them when it sees the deletion, and a deleted job is not asked about again.

## Fix

A reader closes a job's files after each question. It had to open them anew for the next one anyway.

## Test

`test_a_deleted_jobs_space_is_freed_while_the_viewer_runs` in tests/e2e/test_operating.py.
