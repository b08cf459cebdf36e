# Files that were left in a store were written through

Fixed. Found by a model testing 535f446.

**How it showed.** An open `key.new` left the key readable by all, and a link named `machine.new` had the user's file overwritten.

**Cause.** Fixed names were opened with `O_TRUNC`, following links.

**Fix.** Drafts are removed and made anew with `O_EXCL`. Logs, locks and a job's files go through `open_in_shared_folder`, which refuses links and pipes. Another user's link in place of a collector's folder or database is followed only to that user's own file. Left-over files and the cache already used `O_EXCL`.

**Test.** `test_a_link_that_was_left_in_the_store_is_not_written_through`.

**Cost.** A store whose `launchers` or `log` is a link has collectors inside each job.
