# After `delete`, an idle collector's files do not shrink

Fixed. Found by a model testing 1593be0.

**How it showed.** They grew from 13.9 to 15.7 MB.

**Cause.** The file is cut only at a checkpoint, and only a later commit made one.

**Fix.** The end of the erasing makes one.

**Test.** `test_idle_collectors_give_a_deleted_runs_space_back` in `tests/e2e/test_store_evidence.py`.
