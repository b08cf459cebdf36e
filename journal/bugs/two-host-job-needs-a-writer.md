# A job of two hosts cannot be read without one file, except by a writer

Fixed. Found by a model testing 1593be0.

## How it showed

A job on two hosts ended with three whole copies, and `collector-0.rows` was removed. Another user got status
3 from `list`, and `runs` showed 0 saved, 300 pending and `open`. The owner got all 300, and after that the
other user did too. A read-only archive never heals. The promise is that saved records survive the loss of one
disk, and that a copy may be read-only.

## Cause

The two files that are left were written on one host, so `CollectorState::counts_with` never counts them
together. The reader must first write a copy for slot 0 (`Copier` in src/store/reader/replicas.cpp). Nothing
durable says how far the run was saved, even after a clean end.

`recover` errs the other way in this state, and calls records saved that only those two files hold. By the
code, its empty `Write` names no run, so `StoreChannel::send` answers it without the job's `twins`.

## Fix

A slot whose file is lost counts as having held what the others hold, whether or not a copy can be written. See
[job-file-damage-reads-pending](job-file-damage-reads-pending.md). An empty `Write` goes to the job that took the
last one.

## Test

`test_a_read_only_job_of_two_hosts_reads_without_one_file` in tests/e2e/test_operating.py.
