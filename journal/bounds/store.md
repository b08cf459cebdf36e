# The store's bounds

Each was read in the code, unless a test is named.

| Bound | Past it | Test |
| --- | --- | --- |
| `kMaxSlots`, 64 collectors | The list is refused. | |
| `kMaxItems`, a million in a list | The message is refused. After an outage of days, a `.undelivered` file could pass it and be unreadable. A buffer is now full at half as many entries (`kMostEntries`), and later generations are `dropped`. | `Writer.NoOutageLeavesMoreEntriesThanAFileCanList` |
| `kMaxRequestBytes`, 16 MiB | The collector closes the connection, and the run says that its records are not saved. Entries fill about 1 MiB. The members of thousands of scattered barriers over tens of thousands of nodes could pass it; that was not tried. | |
| `kMaxReplyBytes`, 256 MiB | The collector counts as not answering: status 3. | |
| `kMaxRowBytes`, 64 MiB | The row is refused as malformed. No request can bring one. | |
| `kMaxEntryGenerations` | A dropped range is split. | |
| `kMaxParcels`, `kMaxRanges`, `kMaxSummariesAsked`, `kMostMadeBytes` | The rest goes in the next request or step. | |
| `kMaxSummaryDelays` | The summary says that it lists none, and readers go a level down. | |
| `kMaxSpots`, `kMaxSuspects` | The read still reports the damage, and the scrub finds it again. | |
| `kMaxHeartbeats`, 65,536 writers in 10 s | Further ones are not noted, so `status` may call a live root silent. `delete` goes by connections too. | |
| `kMostOpenJobs`, `kMaxRemembered` | A cache is emptied. | |
| `kMaxReasonBytes`, 4,096 | A stored reason is cut. | |
| `kMostRows`, of totals that wait | The window is left out, and readers see the gap in time. | |
