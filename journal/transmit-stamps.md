# How often to take transmit stamps

## The problem

A reading before `sendmsg` is several microseconds early, and the bracket is that much wider. The kernel's own stamp is
tight, but costs a second system call. Between stamps a bracket ages, at a speed that depends on how well the edge's rate
is known.

## The rate, as an interval

From an old bound on one side of the offset to a new one on the other, the offset can have grown only so much. That bounds
the rate. Its error is the bracket's width over the baseline, plus the change that the clocks are allowed in that time,
which is least at one to two seconds. So each side keeps its best bound and two older ones, rotated each second.

## Tried

`--stamp-period-ms`, with `bench.accuracy --trials 170` on 1,000 processes, and corrin's mean step on the same (the median
and range of three runs in turn):

| Period | Error bound | First at 2 us | Alone at 10 us | Step, us |
| --- | --- | --- | --- | --- |
| Every message (1 ms) | 2.4 us | 100% | 100% | 31,894 (31,519-32,994) |
| 100 ms | 3.4 us | 100% | 100% | 32,025 (31,938-33,382) |
| 400 ms | 5.0 us | 94.4% | 53.9% | |
| Only at connection | 40 us | 54.3% | 0% | 32,037 (31,742-32,488) |

## Choice

100 ms: the longest period tried that keeps both targets. I expected to see the cost of stamping every message, and at 40
steps a second it is lost in the noise. The period matters at thousands of steps a second, where it leaves the number of
stamps the same.

Stamps are paired with their transmissions by the signature in the packet's copy, not by the kernel's counter, which can
slip when a send fails and would then make a bracket wrong. They come back on a second socket that nobody waits on, since
an error queue wakes every listener.

## Drivers that give no stamp

The software transmit stamp is taken by the driver, and IPoIB's takes none. The packet scheduler's stamp (`TX_SCHED`) needs
no driver, but comes earlier. A macvlan stood in for such a device, since it too passes packets on unstamped.

The first two columns are the median `error_ns` of the far node in `lastin replay --hosts` on two network namespaces, with a
20 ms step and so cold caches (the median of three runs). The others are `bench.accuracy --nodes 8 --step-us 6000` on loopback.

| Stamps asked for | No driver's stamp (macvlan) | Veth and a bridge | Loopback | Alone at 5 us |
| --- | --- | --- | --- | --- |
| The driver's, as before | 30.4 us | 28.3 us | 1.8 us | 69.5% |
| The scheduler's | 8.9 us | 32.4 us | 2.7 us | 44.5% |
| Both, and the later counts | 8.2 us | 25.9 us | 1.0 us | 97.9% |

Both are asked for. The scheduler's alone would have been one changed word, but loses where the driver does stamp. I expected both to
equal the driver's alone on loopback, and it was tighter. A guess, not tested: taking the first stamp warms the code that runs after the second. The truly last node
was in `ready_last` in all 1,500 generations of each row.

Only a packet's first scheduler stamp is used. Where sender and receiver share a kernel, a later one may come after the receiver's.
