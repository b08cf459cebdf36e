# Moving a live job's folder left an empty run behind

Fixed. Found by a model testing 535f446.

**How it showed.** The old store listed the run, with no records.

**Cause.** With no folder for the run, the launcher's note went to the three disks of one-machine runs.

**Fix.** A run that has its own collectors gets a note only in its own folder.

**Test.** `test_a_job_whose_folder_was_moved_leaves_no_empty_run`.

**Cost.** None.
