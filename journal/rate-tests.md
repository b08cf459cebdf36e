# Testing rates on a machine that stalls

## The problem

None of five whole runs of `.ci/run` was known to be green. Three of their failures were the fault of a test:

| Test | Its rule | Why a good product failed |
| --- | --- | --- |
| The OpenMP thread that was waited for | At most 1 miss in 20 | At a true rate of 97.5% that fails one gate in four, over three builds. |
| Slow clients block nobody | An answer within 10 s | It took 6 to 7 s under ThreadSanitizer on an idle machine. |
| A hog is not taken for lastin | The injected hog is the cause | The machine itself stalled a rank for 12.5 ms. |

Other tests hid the same weakness by running a job again until enough steps were calm, and judged calm by `schedstat`, which does not see
a hypervisor's steal.

## What replaced them

A witness in each program, and one sequential test (`tests/e2e/rates.py`). Each replacement catches patches in `tests/history/sabotage/`:
19 in all. A model that had written none of them checked each against its old form.

| File | Trials in the release build | Misses | Wrong | Takes |
| --- | --- | --- | --- | --- |
| `test_mpi_causes.py`, three runs | 72,326, and 274 void | 3 | 0 | 285 s |
| `test_mpi_waits.py`, delays | 19,240, and 344 void | 1 | 0 | 72 s |
| The same, hogs | 1,370, and 27 void | 0 | 0 | |
| `test_mpi_states.py` | 125 a case | 1% or less on five cores, and 2.8% for two cases on two | 0 | 135 s |

These files and `test_mpi_accounts.py` used to run one after another. They now run side by side, each on eight cores of its own.

A test for each of 200 waiting calls would take 100,000 trials. Pooling them would hide a call that always misses, as the old rule did. So
they take one test together, and a call that had a miss then takes its own.

## What failed on the way

- A witness that counts only time off the core fails a good product, since a stall can count as CPU time. Imitated by a spinning signal
  handler, that failed 5 cases of 6, one of them as a wrong answer. A step with over 1 ms that no rank's clocks explain is now void.
- The limit of a stop before the first call was scaled by how late the other rank was. Nothing showed the old limit to be wrong (60 of 60
  runs), and it is a fault test, so it is back.
- ctest's `PROCESSOR_AFFINITY` does nothing in Debian's build. Tests claim their cores as they claim ports.
- Running the test of stops many times found a fault in the product ([overdue-ops.md](overdue-ops.md)).

## Whose the void trials are

Whole runs failed with over a fifth of a case's trials void, and no wrong answer. So the witnesses now split a loss into running,
queued, asleep and the rest, which only a hypervisor can have taken. A trial that the rest alone would void is left out of the fifth.

That was not the whole cause. In the `threads` scenario, two ranks' second threads could land on one core and poll for each other,
and both main threads then lost 8.6 ms waiting for them. Each second thread now has its own core. The wait still counts as a loss,
since the main thread's op is truly that much longer.

`MPI_Comm_create_from_group` sleeps in Open MPI 5, so all 68 trials of three jobs were void. It also takes longer each time: about
10 ms at first on a loaded machine, and over 100 ms by the 190th. Sleep that all ranks share is no longer a rival, and its jobs are short.
That left most of its trials void, and too many of `threads`. [The second check](testing/replaced-tests-and-the-queue.md) has what followed.

## A stall of two ranks at once

The test of a rank that loses its core called an answer wrong: by the witness only rank 1 had lost 5.0 ms, and lastin named rank 2, which came last
after an op of 5.2 ms. The witness saw a stall on the CPU clock only within its spinning, which is not all of an op of 20 us. It now times the whole op,
as it did for the balanced program. The limits, the stalls and the judge are the same.

| Under AddressSanitizer | Trials | Wrong | `unknown` |
| --- | --- | --- | --- |
| Two ranks spin in a signal handler for 5 ms at once, ten times a second: the old witness | 697 | 2 | 1 |
| The new one | 985 | 0 | 1 |
| A real-time thread takes a core for 2 to 47 ms, with an agent a rank: the old witness | 3,172 | 0 | 0 |

The last row was the first guess, that the agents' own turns give misses. A stall on the CPU clock between the program's clock reading and its call is still unseen.

## A loss that may lie before its step

The same test called an answer wrong in a job's first sum, once in 22 runs of its file. lastin charged itself 0.6 ms on rank 2, for the probe's first look-up of that call. The witness cannot see that, since it is CPU time
inside a call. Its culprit was rank 3, which had lost 1.8 ms since its previous arrival. But by the store, rank 3 had waited 2 ms for the others before the step began, and the loss may have lain there.

The witness now prints that wait. If under 1 ms of the culprit's loss is sure to lie in the step, a `profiler` cause on another rank is a miss, and no longer a wrong answer. The loss is that unsure in 105 of 2210 trials on a busy machine.
At first any kind of cause was excused there. A second model found that too loose.
Voiding every trial whose sure loss is under half of the excess was tried first, and would have dropped 5% of them. A look-up that outweighs a sure loss would still be called wrong.

## Still to do

- There are three witnesses (`own_clock.h`, `losses.h`, `step_clocks.h`), where one might serve.
- `own_clock.py` takes from the record's durations whether a stall fell just before a call.
- `test_mpi_pace.py` still holds claims of speed, though only in jobs from which no core was stolen for 50 ms.
- `dropped_only_past_the_buffer` allows one second on the wall clock, where the other checks go through `History.elapsed`.
