# `runs` stalled after collectors had lagged

Fixed. Found by a model testing 0.4.0.

**How it showed.** A run of 5,000 barriers ended while two collectors lagged. `lastin runs` had not ended after 15 s.

**Cause.** The reader gave a second collector the lone entries log by log. Each write cost a sync, and in a folder a `Collector` that reads every log. Where it could not write, it waited 0.4 s for each log.

**Fix.** Past eight such logs, one request reads up to 2,048 of them and one writes them (`listed_logs.cpp`). What no replica takes is in doubt at once. That store now takes 0.6 s.

**Test.** `ReaderGrowth.LoneRecordsOfManyBarriersAreCopiedTogether`.
