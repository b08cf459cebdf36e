# A report that overwrites a file keeps that file's mode

Fixed. Found by a model testing 1593be0.

**How it showed.** It stayed readable by all.

**Cause.** The umask applies only to a new file.

**Fix.** The mode is set before the report is written.

**Test.** `test_a_report_that_replaces_a_file_is_its_owners_alone` in `tests/e2e/test_store_evidence.py`.
