# Testing the readers

A model tested the reading commands, the HTTP API and the viewer at 1593be0, on two cores. It read `src/query`, `src/serve` and
`web/src`, and tried what looked weakest. The tests of its finds moved to `tests/e2e/` with their fixes, and each has a
file in [../bugs](../bugs). Where a test uses `--simulate`, the bug was also seen on real processes.

Most finds have one of two roots. Totals are kept in windows of time, and are held against a range of steps that does not end where
they do. And runs have a set-up, or phases, where the code expects one even loop from the start.

## What held

| Tried | Result |
| --- | --- |
| 70 random simulated workloads (pipelines, seldom barriers, two workers, pauses, cuts) and 7 MPI runs, over four ranges of each barrier | No route failed, and every report was written. `profile` rows and the five parts added up, and no row's generations left the range. |
| 30 simulated runs with single delays, whole | `lost_ns`, `gain_ns` and the first node matched what was injected. |
| 60 simulated runs with steps of 27 ms to 53 s, 1 to 4 workers, and one slow node or none | A node that was slow by more than the jitter was first and always slow, and no healthy one was charged over 0.3% of the run. No drift was invented. |
| Six stops of one node in real pipelines of depth 1 to 3 | Each was charged once, to that node. |
| `status` when the first collective of a run, or of a new communicator, hangs | It named the rank. |
| A store removed and recorded anew under `serve`, then 20 runs beside three polling clients | No stale answer and no doubt, and all runs had three copies. |
| `delete` under a long `list`, and under a follower of a killed run | No wrong line, and both ended. |
| Asking for a step every 5 ms while an MPI job ends and its steps are first cut | Never "no loop was found". |

Collectors were not killed under readers here, and nothing was run at the reference size.

## Seen, with no test

- In one simulated pipeline, a cut of 3 s between two nodes of a host was the cause of two steps in a row, so `top` charged 6.2 s
  in a run of 3.1 s. It was not tried on real processes.
- With 20 single delays in 200 steps of equal nodes, `profile` called 8% of the run imbalance (`habitual_excess_ns`).
- `compare` of an MPI run that has steps with one that has none says that they share no barrier, although both saved `world`.
- A communicator whose name is not UTF-8 is listed with U+FFFD, and the API answers 404 for that name.
- A `list` whose run is deleted under it says that too few collectors answer.

## Leads

Read in the code, and not tried.

- `compare` gives each node the host that it had in the later run, even if all its time is from the earlier one.
- `top --by host` and `profile --by host` cut a host's list of nodes at 24 characters with no mark, perhaps within a number.
- `top --from --to` with no barrier applies the same numbers to every barrier, which for a seldom one are another part of the run.
- An overview bucket that is partly dropped has no `reason` if it comes from a summary.
- `top --op` with a misspelt name gives no rows and status 0, where a wrong node or host is refused.
- `why --at` takes 30 February for a day in March.
- Requests that wait their turn hold one of the server's 64 threads, so enough rankings could hold up a question about one generation.
- The server answers an HTTP/1.0 client in chunks.
- A report's fixed parts are not held to its 7 MB. It would take tens of thousands of nodes and thousands of ops.
