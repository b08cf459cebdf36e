# All of lastin works in one burst

## The problem

On full nodes, whatever takes one rank's core stalls every rank on every host. So the cost is the union, in time, of all that we run anywhere. With a turn every 40 ms of the wall clock,
the kernel's record of context switches showed that union at 2 to 5% of a halo model's time, and it grew with the hosts. Eight agents woke 1,033 times a second, the shipper 36 times, and the collectors 173.

## Designs

Models built and measured these as throwaway patches. The first column is held time in percent, for 24 ranks as twelve hosts at 400 sums a second, in three runs on an idle machine.
The others are simulated, for 512 hosts at three round trips, where a wake counts 40 us and work is free.

| Design | Twelve hosts | 20 us | 200 us | 2 ms | Simulated lag |
| --- | --- | --- | --- | --- | --- |
| A turn every 40 ms | 3.5 (3.5-4.0) | 5.0 | 9.9 | 13.5 | 0.3 s |
| Pipelined: a hop of each walk every 80 ms | 2.4 (2.2-2.6) | 0.2 | 0.2 | 0.2 | 5.9 s |
| A burst every 320 ms | 2.2 (1.6-3.1) | 1.0 | 3.4 | 2.5 | 0.5 s |
| A burst every 960 ms | 1.6 (1.0-2.1) | 0.8 | 2.3 | 2.1 | 1.1 s |
| A window of 3 ms every 320 ms, and a hop every 80 | 1.6 (1.5-1.6) | 0.3 | 1.1 | 3.1 | 3.1 s |

Only plain bursts of 320 ms save a record within a second, so they won. No schedule helped while 600 generations a second were walked; that needed a budget for ordinary chains.

| Each by itself, in the prototypes | Held time |
| --- | --- |
| Collectors do their chores when a write comes | 3.0 to 2.2 |
| The shipper follows the turn | 3.1 to 3.0 |
| The launcher's unused collectors rest | 1.58 to 1.33 at 40 sums, 1.11 to 1.03 at 400, 1.54 to 1.15 at 4,000 |
| The run's clock for the wall's, with wall clocks 0.5 ms apart | 4.5 to 3.2 |
| Light steps | 0.91 to 0.92. Without them a stop of the whole job was charged to a rank. |
| The shipper seals before it talks | None, but the latest record showed after 0.69 s, not 0.98 |
| A fixed core for each thread; large datagrams; a root's work staged over several bursts | Nothing clear |

## Where the product differs from the prototype

- **Light steps serve the mesh's timers.** The prototype made senders patient for two periods, so a lost datagram cost 0.7 s, and walks that were under way at a cut read `unknown`. Now a burst's last datagrams are acknowledged in the next step.
- **The shipper keeps to bursts at any pace,** and rests only if the writer says that no entry is saved later for it. It listens while it connects, claims a log or works off a backlog. One failing collector is tried again in bursts, and two at once.
- **A long wait brings the quick pace only for its first 3 s.** An output server that waits all night would have kept the whole job at it.
- **Timers wake an agent while walks wait for baselines.** Otherwise each level of the tree held those for a turn. The simulator had hidden this, since it served every timer on time; now it wakes an agent as the process does.
- **Agents wait up to 1.5 ms for the burst's fix.** With 0.25 ms it often came just after their turn. The median `error_ns` between four hosts at 400 sums was then 3.6 to 3.7 us, and is now 2.0 to 2.6.
  With a turn every 40 ms it was 1.1 to 1.2, so ties are still twice as wide. A guess is that each fix has only the latest eight collectives, and comes half as often.
- **Windows of totals end in light steps** ([bugs/totals-end-a-burst-late.md](bugs/totals-end-a-burst-late.md)), and whatever counted turns now counts time: a rank's stillness, the runs sampled for baselines, and the age of a checkpoint.

## Bursts of 640 ms

[alternatives/bursts_of_640_ms.patch](alternatives/bursts_of_640_ms.patch) halves the number of bursts. To save within a second all the same, shippers and collectors work in the light step after a burst, and not beside the next.
Held time in percent for 24 ranks on an idle machine, in three runs of 5 s that took turns. Both still walked every generation at 40 sums, without tours, and had no budget for chains.

| Sums a second, and hosts | 320 ms | 640 ms |
| --- | --- | --- |
| 40, twelve | 3.65, 2.41, 2.56 | 2.22, 2.03, 2.07 |
| 40, one | 2.61, 1.75, 2.18 | 2.22, 2.40, 2.29 |
| 4,000, twelve | 3.20, 1.97, 2.65 | 2.22, 2.28, 2.11 |

**A wrong guess:** that a burst is mostly fixed costs, such as cold caches and rounds. Most of it grows with the walks, and the store's 0.5% no longer hides beside the agents.
It also failed three fault tests in the simulator: a generation 0.45 s before a cut was not yet walked, a healthy rank read as missing, and a successor placed its rows less well. So it lost.

## Inside a burst

On two hosts at 400 sums a burst took about 4.5 ms. The first agent's own turn was 1.4 to 2 ms of it, and walks going back and forth the rest, at 45 to 400 us a hop. The shipper and all collectors were done after 2 to 3.5 ms, on other cores.
A light step took 50 to 130 us, which is 0.1% in all. Between those, nothing of ours woke. The agent's profile is flat, with 40% in the kernel, mostly for sleeping and waking.

[alternatives/spin_in_bursts.patch](alternatives/spin_in_bursts.patch) has three trials. The median burst in ms, for four hosts at 40 sums, in two runs on a busy machine:

| Unchanged | No scheduler figures read for a datagram | And spinning for 150 us before sleeping | And a heap in huge pages, without spinning |
| --- | --- | --- | --- |
| 4.9, 5.4 | 5.5, 6.1 | 5.5, 5.8 | 6.8, 6.4 |

The noise is larger than any gain that they could have, and none is in the product. The core of the rank with most slack was not tried: these models have no slack, and a burst is longer than a stretch between halos.

## 512 hosts

`sim_mpi_scale --hosts 512 --ranks-per-host 2 --halos N --link-us US` counts 40 us for each wake, and nothing for work. Held time in percent, first with every generation walked hop by hop, and then with the budget for chains and with tours:

| Round trip | 100 halos before a sum | 10 halos |
| --- | --- | --- |
| 20 us | 0.78, 0.35 | 0.21, 0.18 |
| 200 us | 3.51, 1.93 | 0.69, 0.54 |
| 2 ms | 3.96, 2.54 | 0.76, 0.67 |

All 20 delays were named in each, and the oldest record reached the shipper after 0.43 s. So deep walks on a slow network still miss 2%, since hops that do not overlap each cost a wake.
Pipelining would mend that and save records seconds late, so it was not built again. Fewer hops would too. Holding messages for slots of the run's clock, so that hops overlap, has not been tried.

## Tests that were rewritten

- `walk_pace_test.cpp` and two tests of `WalksBetweenHosts` pinned down walks on every fourth beat. `pace_test.cpp` replaces them.
- `APartOfTheWorld...` runs at eight phases of the burst.
- Simulated agents wake as the process does, with timers served only in turns. That holds in the simulated fault tests too, whose workloads and limits are unchanged. A second model read that change, and found it stricter.
- The bound of `Overload.OrdinaryChainsAreShedBeforeAnyGeneration` was widened by one period for the bursts. With the budget for chains it holds as it was, and is restored.
