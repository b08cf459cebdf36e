# Bounds of the runtime, its tracer and the C API

"Read" means that the code was read, and no test passes the bound.

| Bound | Past it | Known by |
| --- | --- | --- |
| `kMaxWalkedLinks`, `kMaxFarWalks`, the ring | The chain is folded, says so, and keeps its largest delays. | `tests/sim/long_path_test.cpp` |
| `kMaxOutliers`, `kMaxBytes` | The walk [fetches what was evicted](../bugs/many-open-barriers-drop.md). | `tests/sim/long_path_test.cpp` |
| `Evictions::kMostKept` | If a cause may be lost, the generation is dropped with that reason. | `tests/record/path_summary_test.cpp` |
| A recorder's drafts | Ordinary generations [are saved without a walk](../bugs/burst-dropped.md), and say so. If even that is too slow they are dropped, with the reason. | `tests/sim/burst_test.cpp` |
| `kMaxChains`, `kMaxListed` | Further ties have no chain, and are still in the set. | `tests/sim/last_test.cpp` |
| `kMostListedCauses` | Smaller causes are not listed, as the manual says. | Read |
| `kMostHeldLinks` | The walkers' marks still end a chain at an earlier record. | Read |
| `kLinksInARound` | [Further rounds](../bugs/peers-not-asked-past-a-bound.md) follow. Links that the peers' time does not reach give a cause of kind `unknown`. | `tests/sim/peers_test.cpp` |
| `kMostSearchedNodes` | Causes have enough. Further searches wait for the next round. | Read |
| `LongRuns::kMostKept` | Lesser runs make way. After 256 of like size, a delay is `unknown`. | `tests/sim/peers_test.cpp` |
| `kLargestRuns`, `kSampledRuns` | A cause's other runs are divided like the nearest of the sample, as the manual says. They used to count as the eighth largest, which gave a node 100 small delays of all. | `tests/sim/peers_test.cpp` |
| `kMostTakenRuns` | A peer's run can excuse two of a node that is over 100 long runs behind. | Read |
| `kKeptLateSends` | A slow message from before those is `unknown`, unless its sender stood still. | `tests/inband/sender_check_test.cpp` |
| `kMostRecentOps` | Peers are asked again. | Read |
| `kMaxSeries` | New ops get no baseline, and are held against peers. | Read |
| `StartTable::kMaxBarriers` | Summaries [take any place for a start](../bugs/unnoted-barrier-loses-its-cause.md). | `tests/inband/start_table_test.cpp` |
| `kMaxPlaces` | Further stretches of the own thread share one typical time, so a long one is `unknown`. It was 128, and is 512 since waits make places too. | Read |
| `kMaxWaits` | Stretches after three waits or more in a row share a place, which their source says. | Read |
| `kMaxThreads` | A forgotten thread's next stretch says so in its source, and a long one is `unknown`. A thread's ops have no bound any more. | `tests/inband/own_thread_test.cpp` |
| `kMostKeptWaits` | Earlier polled waits are summed. | `tests/runtime/poll_log_test.cpp` |
| `kMaxAhead`, `kFarAhead`, 8 and 64 MiB of mail | Ops are held back. The far limits double if the run stands still, or an op is held for long. | `tests/sim/flow_test.cpp` |
| `kMaxOutsideBytes` | An exception, after a recount. | `tests/runtime/api_test.cpp` |
| `kMaxPayloadBytes`, `kMaxWorkers`, both `kMaxOpen`, names, barriers | An error that names the limit. | Read |
| `LASTIN_MAX_RECORD_BYTES` | The call fails, and says so. By count, a trigger has 587 bytes at most, and an arrival about 590 with ties that lie hours apart. | Read |
| `kMaxRoots` | Two trees with one name and no common member are not noticed by node 0. | Read |
| `kMaxRuns`, `kMaxExcessNs`, `kMostRuns`, `kMostDoublings` | They saturate, far beyond any run. | Read |
| Those of a workload file | It is refused, with the JSON path. | `tests/replay/workload_test.cpp` |
