# Root's repair left a database that its owner could not write

Fixed. Found by a model testing 535f446.

**How it showed.** After root's `verify --repair`, the owner could not repair or record on that disk.

**Cause.** The new file and folder were root's.

**Fix.** What root makes in a collector's folder goes to that folder's owner, and a new folder to the owner of the others.

**Test.** `test_another_user_keeps_the_files_that_root_repairs`.

**Cost.** None.
