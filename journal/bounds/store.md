# The store's bounds

Each was read in the code, unless a test is named.

| Bound | Past it | Test |
| --- | --- | --- |
| `kMaxSlots`, 64 collectors | The list is refused. | |
| `kMaxItems`, a million in a list | The message is refused. After an outage of days, a `.undelivered` file could pass it and be unreadable. A buffer is now full at half as many entries (`kMostEntries`), and later generations are `dropped`. | `Writer.NoOutageLeavesMoreEntriesThanAFileCanList` |
| `kMaxRequestBytes`, 16 MiB | The collector closes the connection, and the run says that its records are not saved. Entries and members fill about 1 MiB. Members used not to count, so those of a thousand scattered barriers passed it. | `Writer.ScatteredMembersDoNotMakeARequestTooLarge` |
| `kMaxReplyBytes`, 256 MiB | The collector counts as not answering: status 3. | |
| `kMaxRowBytes`, 64 MiB | The row is refused as malformed. No request can bring one. | |
| `kMaxEntryGenerations` | A dropped range is split. | |
| `kMaxParcels`, `kMaxRanges`, `kMaxSummariesAsked`, `kMostMadeBytes` | The rest goes in the next request or step. | |
| `kMaxSummaryDelays` | The summary says that it lists none, and readers go a level down. | |
| `kMaxSpots`, `kMaxSuspects` | The read still reports the damage, and the scrub finds it again. | |
| Writers that a collector hears | It notes them all. Past 65,536 it used to note none, so `status` called live roots silent. | `Heartbeats.EveryWriterIsHeardHoweverManyThereAre` |
| `kMostOpenJobs`, `kMaxRemembered` | A cache is emptied. | |
| `kMaxReasonBytes`, 4,096 | A stored reason is cut. | |
| `kMostRows`, of totals that wait | The window is left out, and readers see the gap in time. | |
