# A run none of whose records were delivered reads `ended`

Fixed. Found by a model testing 1593be0.

**How it showed.** `runs` said `ended` with 0 saved, and `why` said that there is no such barrier.

**Cause.** A run's state came only from the logs that had arrived.

**Fix.** With its note, the launcher enters the logs of the `.undelivered` files that it can see, without their
entries. An MPI run with no log at all reads `incomplete` too. For a file on a host's own disk, see
[cut-off-root-reads-ended](cut-off-root-reads-ended.md).

**Test.** `test_a_run_whose_records_all_wait_in_a_file_is_incomplete` in `tests/e2e/test_store_evidence.py`.

**Cost.** The launcher lists `--leftover-dir` once.
