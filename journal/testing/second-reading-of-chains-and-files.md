# A second reading of chains of jobs, files, and their tests

A model that wrote none of these changes tried them on two real ranks, and read each test that they changed.
"Under stops" means that a random part of the test's processes, or all, was stopped for 20 to 50 ms about ten times a second. All runs were of the release build.

## Changed tests

| Test | As strict? | Can a stall of 50 ms fail a right product? |
| --- | --- | --- |
| `restarts.c`, the program of a fault test | **No.** A new test's program of the same name replaced it, and needed arguments that the fault test does not give. It is restored byte for byte. | |
| `chains_are_whole` | Stricter | No, by reading. The runtime sheds walks only with over 1,024 generations waiting, even if `--buffer-records` is 20. |
| `delays_are_the_cause` | Stricter | Not more than before, by reading. A common part needs peers that were late by as much, and half is asked for. |
| The demo | Stricter | No. Each bound is a clock reading on the safe side of a trigger. It passed 6 of 6 under stops. |
| `step_numbers_test.cpp` and other C++ tests | They only gained checks | No, their times are made up. |

## New tests on real processes

| Test | Can a stall fail it? |
| --- | --- |
| `status_is_prompt` | No. In one run of `c_api` the median was 10 ms against a limit of 1 s, and three answers took 1.6 s. |
| `test_experiments.py` | No, it judges no real time. It passed 6 of 6 under stops. |
| A strided type is no slow link | Unlikely, by reading: 15 of 58 steps would have to be hit. It passed once on a whole build, after failing with no run on a partial one. Under stops its one run had not ended after 25 s, against 2 s without, which is not explained. |
| Files and phases, read before it was merged | **Not settled.** It failed 5 of 5 under stops, as below, but a hypervisor does not make a thread `stopped`. Two runs without stops failed too, after 39 s, probably on the viewer's address, which its author then changed. |

## Finds

| What | Outcome |
| --- | --- |
| `export --by rank` showed a wait of 200 ms across a window's end as work: 886 ms of work and 9 of waiting, for about 680 and 200. | Mended in 3f6e163 |
| `profile --job` named an op of 11 us for a killed job's last 1.7 s. | Mended |
| `profile --job` counts set-up work as the first step's, unless a collective that is a generation follows it. So 800 ms before an `MPI_Bcast` were under `steps`. | Open. The new test failed on this, and its program now uses `MPI_Allreduce`. |
| Under stops, a wait of 400 ms for a file reads `stopped`, and has no file. | [Mended](../bugs/brief-stop-hides-a-file.md) |

Chains were right with a killed job, steps that ran twice, marks in tens, unmarked steps, and control characters or bad UTF-8 in a job id.
All four released stores open, by a run's name and by a pattern.
Files were right under both libraries, and none was named where three shared a delay or a sleep had most of it.
The cheaper look at a peer and the mending of marked steps were only read, and no fault was seen.
