# Bounds in the walk between ranks, the queries and `serve`

All were read in the code, and none was driven past its bound unless it says so.

| Bound | Past it |
| --- | --- |
| `kMostEffort` (walker) | Waits are no longer followed, and the chain stays on its rank. No cause is made up, and the time shows as unexplained. |
| `kAskingFreelyNs` | Late waits that are passed over are causes of kind `unknown`. `walk_test.cpp` drives it. |
| `kMostKept`, `kMostSearched`, `kMostRead` (lane history) | Lesser stretches are forgotten, or a post is not found. The wait is `unknown`, or the chain has a fold. |
| `kMostAwaited` | A call that waits for over 256 different peers and tags [asks about any tag, and then any peer](../bugs/many-requests-hide-the-cause.md). Of over 256 collectives, it asks only about the first. |
| `kMostUnwound`, `kMostListedFrames`, `kMostUnwoundFrames` | A stack is chosen from the latest 12 samples, and lacks its outer frames. |
| `kMostLibraryFrames` (probe) | The op is named by the library's inner functions. |
| `kMostFunctionBytes`, `kMostPathBytes`, `kMostPathFrames` | Names are shortened. Ops are still told apart by their whole stacks. |
| `kMaxKinds` | Further ops are `other ops`. |
| `kMostRanksLookedAt` | [Gone](../bugs/seldom-work-of-eight-ranks.md): all members are compared. |
| `kMostShared` | A survey is asked again. |
| `kMostLost`, `kMostBacklog` | Recording stops, and says why. |
| `kMostUnread` | Generations read `dropped`, with the reason. Driven with one rank. |
| `kMostJudgedOps`, `kMostCells`, `kMostSlices` (standing) | Only the ops with most time on the path are judged, in coarser slices. Those that are left out have under 0.2% of it each up to 976 nodes, and 0.8% at 4,096. `top` says how many, and `profile` gives them no imbalance. `test_spells_and_ranges.py` drives it. |
| `kMostRecordsRead`, `kMostUnsummarised` | A stored window stands in for the range, in proportion, as docs/cli.md says. |
| `kMostCompared` (shadow) | `gain_ns`, an estimate, looks at 16 rivals. |
| `kMaxTopRows`, `kMaxRows`, `kMaxBuckets`, `kMaxColumns`, `kMaxHeatRows`, `kMaxBreakdownColumns`, `kMaxTraceGenerations`, `kMaxTokenBytes` | The request is refused, with the limit. |
| `kMaxConnections`, `kMaxUnsentBytes`, `kMaxRequestBytes`, `kMaxDownloads` | The longest waiter is dropped, or the request is refused. `test_serve.py` drives them. |
| `kMaxQueries`, `kMaxKept` | Requests wait, or a source is opened again. |
| `kMaxReportBytes`, `kMostReportSteps` | The page says that the rest is not in the report. The tables of ops and ranks used to pass it in silence: mended. |
