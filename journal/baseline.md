# Baseline

Commit `cdbbfc1d3149` is the first on which the main job was measured end to end. Nothing had been
tuned. Later versions are measured against these figures.

Hardware: one virtual machine with 32 AMD EPYC cores, Debian 12, nothing else running. Commands
run from the repository's root, as `/usr/bin/python3 -m NAME FLAGS`.

## Causes

`bench.causes`: corrin, 1,000 processes, 2,400 steps, clocks off by 50 us and 20 ppm.

| What | Measured |
| --- | --- |
| Generations saved | 2,400 of 2,400 |
| Delays of 5 ms or more that the file puts on the critical path | 99 |
| Named as the cause | 72 (72.7%); 40, 22 and 10 at 0, 1 and 2 messages from the arrival |
| Misses | 26 where stalls made another path longer, 1 unexplained |
| Causes in the other 2,301 steps | relay 1,372, op 539, message 318, none 64, a small injected delay 8 |

The first checker assumed that the file's critical path is the real one, give or take 0.5 ms. That
was a wrong guess. The 25 ms step takes 31.4 ms even with profiling off, and keeps about 18 cores
busy: a thousand nodes wake together three times a step and queue for milliseconds. The same
queueing hides the always-slow node's 1 ms.

## Who was last

`bench.accuracy --trials 300`: 1,000 processes, the same clocks. 88 of 2,100 generations (4.2%)
were left out. The median error bound was 2.6 us.

| Gap, us | In `last` | First in `ready_last` | Alone there | Mean set size | Largest timestamp | Tree order |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 100% | 51.3% | 0% | 2.00 | 53.4% | 52% |
| 2 | 100% | 96.2% | 2% | 1.98 | 50.3% | 51.3% |
| 5 | 99.6% | 99.6% | 34.2% | 1.65 | 48.4% | 50.1% |
| 10 | 100% | 100% | 100% | 1.00 | 49.8% | 57.4% |
| 20 | 100% | 100% | 100% | 1.00 | 56% | 62.3% |
| 50 | 100% | 100% | 100% | 1.00 | 56.7% | 72.6% |
| 200 | 100% | 100% | 100% | 1.00 | 69.5% | 96% |

In 2 of the 2,100, the truly last node was not in `ready_last` (true gaps of 20 ns and 5.0 us). The
driver and the runtime read the clock separately, so an interrupt between the two readings would
look like this. That has not been shown to be the reason.

## Slowdown

`bench.overhead --case 1000,sleep,40 --rounds 4 --seconds 4`, and the spinning cases with
`--rounds 4 --seconds 1.5`. All generations were saved, and no baseline run had packet stamps.

| Nodes | Ops | Steps/s | Step off, us | Slowdown (95%) | Control (95%) |
| --- | --- | --- | --- | --- | --- |
| 1,000 | sleep | 40 | 31,418 | +1.98% (+0.10% to +3.86%) | -1.36% (-3.11% to +0.40%) |
| 16 | spin | 40 | 25,476 | +0.18% (+0.00% to +0.36%) | -0.04% (-0.18% to +0.09%) |
| 16 | spin | 400 | 2,682 | +1.46% (+0.01% to +2.90%) | +0.83% (-0.39% to +2.05%) |
| 16 | spin | 4,000 | 445 | +7.67% (+4.69% to +10.65%) | +2.80% (+0.88% to +4.71%) |

The last row's control does not include zero, so four short rounds understate the noise there.

## Barrier speed

`bench.barrier --rounds 1 --arrivals 200000`. At 1,000 processes the round did not end in the time
allowed.

| Processes | Open MPI, us | lastin, us | Profile off, us |
| --- | --- | --- | --- |
| 16 | 76 | 259 | 188 |
| 256 | 1,644 | 1,443 | 1,285 |

## Other costs

`bench.costs --steps 600`: 1,000 processes.

| What | Measured |
| --- | --- |
| Start-up | 0.30 s |
| A node's memory, profile off | 0.72 MB |
| A node's memory, profile on, at a quarter and at nine tenths of the run | 1.08 MB, 1.79 MB |
| A replica's bytes a generation | 171 |
| Trigger to saved and read, p50 and p99 | 112 ms, 184 ms |

## The causes again, with the true clock

The checker then learned to read `replay --truth`. If the truly last node does not depend on a
delayed op, that delay was not on the real critical path, whatever the file says. This needs
nothing from the profiler. On commit `fcf588223d11`, the same workload gave 88 of the 99 delays on
the real path, all named, and 11 overtaken. On 256 processes, where the step takes 26.4 ms, none of
61 was overtaken and all were named. The runtime had changed between the two commits, so this does
not show how many of the baseline's 27 misses were of that kind.

Later the baseline itself was scored that way, on a day when the machine's host was busy and the step
took 40 ms. Of 46 delays on the real path 43 were named, and each of the three misses was a stall of 6
to 11 ms. So the baseline does the whole job, but was not shown to reach 99%.
