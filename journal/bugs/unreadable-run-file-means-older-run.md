# unreadable-run-file-means-older-run

Open. Found by a model testing the fixes after 535f446.

**How it showed.** Two jobs were named `night`, and the newer one's file `run` gave `EIO`. `why --run night` answered about the older, with status 0. With `NAME@ID` it gave status 3, though the spare and all three copies were whole.

**Cause.** `JobFolder::manifest` throws at a read error, and does not try the spare. The job is then left out of the list, with a doubt that `Reader::find_run` heeds only with more than three collectors. See [name-means-an-older-run](name-means-an-older-run.md).

**Test.** `test_a_name_means_no_older_run_while_the_newest_has_a_bad_sector` in `tests/e2e/known/test_operator.py`.
