# A job's collector never gets over the loss of its file

Fixed. Found by a model testing 1593be0.

## How it showed

`collector-0.rows` was removed while a job ran. The file never came back. On two hosts, 950 of 1,200
generations were left undelivered. On three, the run went on with two copies. `verify --repair` refused,
saying that the folder is "mended by its collectors". docs/guarantees.md says that a run sees nothing of a
collector's empty disk, and that every record gets three copies again.

## Cause

`AppendDisk` opens its file without `O_CREAT`, and `Daemon::run` repairs nothing in a job. So
`serve_through_failures` in src/store/collector/in_job.cpp tries the same open once a second. By the code, a
damaged frame after the last index does the same at the next open.

## Fix

The collector puts an empty file with the loss mark in its place, keeps a damaged one beside it, and catches up from
its peers.

## Test

`test_a_jobs_collector_that_loses_its_file_catches_up` in tests/e2e/test_operating.py.
