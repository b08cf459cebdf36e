# What the fixes since 0.3.0 cost

Slowdowns in percent. The commits took turns on an idle virtual machine of 32 cores, three times each, with the methods of [Benchmarks](../docs/benchmarks.md#slowdown-of-a-model-with-halos).
That was done twice, on two machines. Each row has every run of one of them, in order.

| Case | 0.3.0, 535f446 | Later | Which is |
| --- | --- | --- | --- |
| The model with halos, 24 ranks on one host | 7.2, 6.7, 5.8 | 5.9, 7.8, 8.4 | 359bbbf8 |
| | 8.0, 9.2, 6.7 | 4.0, 6.7, 10.2 | 91c8560a |
| The same as twelve hosts | 17.4, 17.4, 16.2 | 18.0, 17.3, 14.5 | 359bbbf8 |
| | 16.1, 16.9, 15.6 | 16.1, 18.1, 17.8 | 91c8560a |
| The runtime, graph 7411 on 1,000 processes | 2.6, 2.8, 2.2 | 1.7, 3.1, 3.3 | 359bbbf8 |
| | 2.0, 1.0, 3.3 | **4.3, 3.9, 4.7** | 91c8560a |

- Under MPI the ranges overlap, and each run has a standard error of 1 to 3 points. No cost is shown, and one of a point or two is not ruled out.
- On the runtime, each run of 91c8560a was worse than each of 0.3.0, by about 2 points. The controls beside them read 0.4 to 1.0, against -1.2 to 0.4, so up to half of that may be noise.
  The one change to the runtime's path since 359bbbf8 makes late records ask their peers more often. Whether that is the cause was not tested.

The agent's instructions for a solver's generation grew from 1,801 to about 1,935: see [testing/second-finds-after-0.3.0.md](testing/second-finds-after-0.3.0.md).
