# `runs` waited for each log with one collector dead and one full

Fixed. Found by a model testing 535f446.

**How it showed.** Status 3 took longer with each live job.

**Cause.** For each log that could not be copied, the reader waited 0.4 s for the dead collector.

**Fix.** It does not wait again for one that it has given up.

**Test.** `Evidence.WithOneCollectorDeadAndOneFullAReaderWaitsOnceAndNotForEachLog`.

**Cost.** None.
