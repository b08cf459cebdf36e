# A job that is refused at its start leaves the store in doubt

Fixed. Found by a model testing 1593be0.

**How it showed.** Afterwards `runs` and `verify` exited with 3, in a quarter of the tries.

**Cause.** The launcher stopped its collectors when only one had made its disk, and the other two were taken for
lost.

**Fix.** A missing disk counts as lost only if another holds a run or shows damage. A half-made file on a full disk
still gives status 3.

**Test.** `test_disks_that_were_never_made_put_nothing_in_doubt` in `tests/e2e/test_store_evidence.py`.
