# killed-run-vanishes-from-a-copy

Fixed. Found by a model testing the fix of [old-disk-makes-saved-steps-pending](old-disk-makes-saved-steps-pending.md), which caused it. No release had it.

**How it showed.** A one-machine run was killed while one disk was a batch ahead. In a copy, or through a read-only mount, `runs` and `barriers` had no line for it.

**Cause.** That batch puts the log's end in doubt, and those commands left out a finished run with any doubt.

**Fix.** Where all three disks have answered, only the lone records are in doubt. The run is listed without those, and then the doubt is given, with status 3.

**Left as it is.** If such an MPI run shows no steps, `top` and `profile` must be given a barrier, since the lone records may hold its steps.

**Test.** `test_a_saved_step_is_not_pending_for_a_reader_who_cannot_write` in `tests/e2e/test_store_evidence.py`.
