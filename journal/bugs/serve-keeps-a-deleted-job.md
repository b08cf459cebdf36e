# `serve` keeps a deleted job's space

Open. Found by a model testing 1593be0.

## How it showed

`serve` answered one request for `/api/runs`, and the job was then deleted. The server no longer listed it,
but still held its three removed files open. The manual says that the files shrink within seconds.

## Cause

Each of the server's channels keeps up to four `JobStore`s with their files open
(src/store/reader/store_channel.cpp), and drops them only when a fifth job is asked about. `JobStore::query`
does not close them when it sees the deletion, and a deleted job is not asked about again.

This was read in the code, and no fix has confirmed it.

## Test

`test_a_deleted_jobs_space_is_freed_while_the_viewer_runs` in tests/e2e/known/test_operating.py.
