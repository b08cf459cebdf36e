# unreadable-run-file-means-older-run

Fixed. Found by a model testing the fixes after 535f446.

**How it showed.** Two jobs were named `night`, and the newer one's file `run` gave `EIO`. `why --run night` answered about the older, with status 0. With `NAME@ID` it gave status 3, though the spare and all three copies were whole.

**Cause.** `JobFolder::manifest` throws at a read error, and does not try the spare. The job is then left out of the list, with a doubt that `Reader::find_run` heeds only with more than three collectors. See [name-means-an-older-run](name-means-an-older-run.md).

**Fix.** While a job's folder cannot be read, a bare name gives status 3, and `NAME@ID` still finds the other runs. A first form took any problem of all three disks for that, and refused a job's name while another machine recorded into the store.

**Test.** `test_a_name_means_no_older_run_while_the_newest_has_a_bad_sector` in `tests/e2e/test_store_evidence.py`.
