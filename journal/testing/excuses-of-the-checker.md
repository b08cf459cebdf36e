# What the history checker still excuses

A model read the checks that were loosened after they failed, which [history-checker.md](../history-checker.md) lists. It changed none.

| Excuse | Rests on | State |
| --- | --- | --- |
| A wrong last rank | The program's two clock readings | [Replaced](../bugs/gate-last-rank-has-no-witness.md). Nothing is taken from the record. |
| A delay that is missed amid jitter, or after a head start | The program's clocks | Kept, with its limits. |
| A delay that is outdone by a stall | The rank's own time off the core | [Witnessed](../bugs/gate-solver-delay-outdone-by-stalls.md). A cause as large as the delay still passes on any rank, but most such must have that witness. |
| `waited_on` is not the late node | The record's own cause, in under a third of the steps | **No witness.** The program cannot see when a combiner ran. `ready_last` has no such excuse. |
| Rankings add back `drift_in_causes_ns` | The product's own figure, bounded by the ops' drift | **No witness.** |
| Slow steps after a cut, wrong MPICH sums after a kill, and ranks that `mpirun` kills | The same faults without lastin | Kept. |
| Steps in an outage may take three times as long | | Kept. The 2% is judged only on quiet machines. |

`test_corrins_delays_are_found` still asks for just over half, with no witness. Tests that became rates, or were given cores of their own, stay so.
