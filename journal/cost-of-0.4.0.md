# What the fixes since 0.3.0 cost

Slowdowns in percent. The commits took turns on an idle virtual machine of 32 cores, three times each, with the methods of [Benchmarks](../docs/benchmarks.md#slowdown-of-a-model-with-halos).
That was done three times, on three machines. Each row has every run of one of them, in order.

| Case | 0.3.0, 535f446 | Later | Which is |
| --- | --- | --- | --- |
| The model with halos, 24 ranks on one host | 7.2, 6.7, 5.8 | 5.9, 7.8, 8.4 | 359bbbf8 |
| | 8.0, 9.2, 6.7 | 4.0, 6.7, 10.2 | 91c8560a |
| | 4.9, 6.2, (6.9) | **8.7, 7.7,** (7.0) | d5b67135 |
| The same as twelve hosts | 17.4, 17.4, 16.2 | 18.0, 17.3, 14.5 | 359bbbf8 |
| | 16.1, 16.9, 15.6 | 16.1, 18.1, 17.8 | 91c8560a |
| | 11.4, 17.5, (35.3) | 13.8, 13.0, (21.0) | d5b67135 |
| The runtime, graph 7411 on 1,000 processes | 2.6, 2.8, 2.2 | 1.7, 3.1, 3.3 | 359bbbf8 |
| | 2.0, 1.0, 3.3 | **4.3, 3.9, 4.7** | 91c8560a |
| | 3.2, 2.7, (2.6) | 2.7, 2.6, (12.9) | d5b67135 |

In the runs in brackets, the machine waited for its host's cores: for 52 s with 0.3.0, and for 578 s with d5b67135.

- Under MPI each run has a standard error of 1 to 3 points. On one host, each run of d5b67135 was worse than each of 0.3.0, though the other two sets overlap. A cost of a point or two is likely there, and was not traced.
- On the runtime, each run of 91c8560a was worse than each of 0.3.0, by about 2 points. The controls beside them read 0.4 to 1.0, against -1.2 to 0.4, so up to half of that may be noise.
  The one change to the runtime's path since 359bbbf8 makes late records ask their peers more often. Whether that is the cause was not tested. d5b67135 has it too, and its two calm runs show no cost.

The agent's instructions for a solver's generation grew from 1,801 to about 1,935: see [testing/second-finds-after-0.3.0.md](testing/second-finds-after-0.3.0.md).
