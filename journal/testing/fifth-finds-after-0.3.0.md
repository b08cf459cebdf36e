# Testing upgrades, ends and histories, and the fifth fixes after 0.3.0

Three models tested 5d82d853, for 24, 24 and 65 minutes. They found 11 bugs that were not listed, of which two came from [the fixes before](fourth-finds-after-0.3.0.md).
Each has a page in [bugs/](../bugs).

## Upgrades and the operator's tools: 4 finds

One let `delete` take a live job.

Held: seven runs of 359bbbf8 through copy, `recover`, damage and repair; a rolling upgrade of standing collectors under live jobs; each build reading the other's status files; 3.9 million answers under faults.

Leads:
- With two builds at one path and then a third, a rank can get an older build's function names.
- An op that is slow in only the last third of a run often reads `always`.
- After an outage, or a leap of 10^9 in the marks, a drift's `steps` counts only one spell.

## The probe, the launcher and the C API: 4 finds

All were about the end of a rank, three of them about `MPI_Finalize` from a handler or a destructor.

Held: about 180 ways to start and end, each run alone and under both builds, and 20 scripts for the launcher and the C API. Slurm was mocked.

Lead: if lastin is upgraded in place between a rank's start and its `MPI_Init`, the new probe may call a function that the old preload lacks.

## Histories: 3 finds

All three named the wrong rank. No saved record was lost, changed or out of order, and no job was harmed. The machine's longest stall was 186 ms.

| | At 5d82d853 | At ff980e24, with the fixes but not all their mends |
| --- | --- | --- |
| MPI jobs on two to eight hosts | 35 | 19 |
| Their faults, and answers checked | 1,234 and 1,646,000 | 770 and 896,000 |
| Runs of 1,000 processes on four hosts | 18 | 12 |
| Their faults, and answers checked | 240 and 415,000 | 162 and 274,000 |

It did not cover damaged files, hangs, the C API, the viewer, security, Slurm or slow links.

Of the previous check's four objections:
- A stop of the whole job on one rank was real, and [is fixed](../bugs/stop-of-all-ranks-blames-one.md).
- So were [delays in a row with no cause](../bugs/new-agent-saves-a-slow-step-with-no-cause.md).
- The runtime's 151 innocent nodes had stalled. There were none in 30 runs on quiet cores. Beside spinning processes, a witness saw the stall in 108 of 114.
- A healthy rank that was named for another host's pause did not recur in about 150 tries, and is not settled.

Leads:
- A very long early outage can now drop generation 0, and `profile --job` then does not know the set-up.
- After early outages, `--step-at` can give status 2 where 3 seems right.

## The fixes

Four more models tested the ten fixes, for 7 to 19 minutes each. They found eight regressions, in five of the fixes, and five other bugs.
Seven of the regressions were mended, and a tester saw each mend hold. For the eighth, [its fix was undone](../bugs/receiver-is-charged-after-its-call.md).

Leads:
- A stop of all ranks may be put on a component that has only one rank.
- An error handler that throws out of a call that lastin does not wrap may hide a later jump out of a signal's handler.
- A rank that truly sleeps in a call while a peer's marks are lost now reads `unknown`.

## The second reading

A model that wrote none of them read the tests that had changed since 359bbbf8. It found the [restored checks](restored-checks.md) right, and at least as strict as before. What it found looser:
- A sanitized build's closing summary had up to 21 s. It now has 5, since a history gives the launcher 12.
- The expected failure for background runs did not see that the run still saves. It now does.
- `coupled-delay-blames-the-waiter` has only a simulated test. Its test on real processes passed when run by hand.
- In slow builds, the test of a keeper's pause may pass without its fix. `store_sim_ruins` does not assert that its seed still ruins an entry. `delay-is-a-neighbours-stall.patch` no longer tests the older check. These are as they were.

## Chances of failing in the gate

The gate had failed on 359bbbf8's product, since ThreadSanitizer made the closing summary miss its second. a5e4670e had already mended that.

Most expected failures on real processes ran seven or eight times with one try. Three each failed to show once: `slow-sender-to-a-hub-is-missed`, `late-components-slow-link-is-missed` and `status-lags-in-a-jobs-store`. With three tries that fails about one gate in a hundred, so all have ten.

The line of 134 columns under `top --by step` is no table, but the sentence that doubts the steps' numbers. It came in at least 7 of 30 jobs whose cores compilers shared, and two of those counted 119 steps for 120.

## What the whole gate then found

It passed on d5b67135. On 66d7260b, which differs only in documents, two tests failed.

- Under ThreadSanitizer, `top` ended on a failed assertion of `std::clamp`, whose upper bound was below its lower, in the history `mpi_hosts`. The store was not kept, so the place is a guess.
  `move_misplaced` takes shares out of a float that they had summed to, and rounding may leave it below zero, which `Rivalry` takes for a bound. Both now keep it at zero or more. No query test makes it negative, so no test shows this.
- Under AddressSanitizer, `test_end_us_places_an_arrival` saw nearly all 41 spins end 1 to 13 us late, where 20 to 50 ns are usual. The machine had no stall, and 128 more runs did not show it. The cause is not known, and nothing was changed.
  A wrong guess was that waking took the whole 300 us of its lead: the other node's wake-ups were only half as long again as usual.
