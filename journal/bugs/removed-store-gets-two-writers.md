# The collectors of a removed store wrote its successor's files

Fixed. Found by a model reading 1593be0.

**How it showed.** They made the folders again, or shared those of a new run.

**Cause.** A collector's lock stayed on the folder that was gone.

**Fix.** Before it opens its disk, a collector checks that it has the lock on the folder of that name. A standing one takes it anew. A launcher's one exits, and is started again only while the store is its launcher's.

**Test.** `test_the_collectors_of_a_store_that_was_removed_stay_out_of_its_successor`.

**Cost.** None.
