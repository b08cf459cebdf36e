# A second check of the replaced tests, and of the queue

A model that had written none of the changes held each against the released test: does it fail whatever the old one failed, in each
build, unless a witness shows that the old one was wrong?

## Looser or changed, and restored

| Test | What had changed | Now |
| --- | --- | --- |
| The hog, and a rank that loses its core (fault tests) | Their program summed six columns a rank, not four, and made one more system call after a loss. Probably harmless, but they used neither. | Only the rate test's program does so. |
| `own_clock.Step.culprit` | If all ranks had slept at all, a trial that the old rule judged could be void. | The old rule comes first. The new one only adds trials. |
| The root clock's fuzz | 13 of its 40 seeds changed a type, and so let any hang pass. | Each seed runs again with types kept. Seeds 0 to 5,000 pass. It fails if a stopped recording keeps nodes from ending. |
| Corrin's delays | Other losses of half the delay excused a miss. Before, it took one as long as the delay, though by the record's word. | Four fifths, by the nodes' logs. The rest is room for their jitter. It catches every-fifth-cause-is-lost. |

## As strict, or stricter

| Test | Why | Seen to fail by |
| --- | --- | --- |
| Stolen trials in `check_rate` | Only a trial that was void already can be stolen, wrong answers are judged first, and no fault test uses it. | Its author's patches |
| `profiler` causes on a healthy rank | They were exempt. | one-delay-is-lastins-on-a-neighbour |
| The always slow rank | It passed whenever the row was not `usual`. | one-off-stands-for-the-sum |
| The pace, a communicator in every step, uneven models, output | A job is void before its record is read, so no outcome is chosen. The limits are the old ones. | short-backlog-is-shed, long-delay-is-undercharged, and a sleep called `running` |
| The balanced program | It no longer demands that lastin disturb a rank. A test in the simulator now holds the `profiler` cause. | own-time-is-put-on-the-op |
| `last_rank_is_the_truth` (fault test) | The old share holds again, but for calls whose bracket shows a hold-up. | runner-up-is-seldom-last |
| `state_says_how_it_ended` (fault test) | Fewer outages excuse a state. | failure-is-not-told, which does not exercise that excuse |

## The fault tests' places

Each has its old booking: four cores, twelve for the schedules, and eight of its own in a timed file. The death of a rank in
`test_mpi_neighbours.py` had four only by chance, and is now listed. Neighbours are booked more tightly than before, which makes
no deadline easier. In a whole run, the schedules passed under AddressSanitizer while the machine had no idle core for two minutes.

## Tests that a correct product failed

- **The `threads` scenario** still had 204 void trials beside 500. Only its second threads were pinned, and they lost about 3 ms at
  a time, most likely queued behind a main thread that polled. Both are pinned now. Half the voids came from second threads that
  were done before their join. Judged again without those, the same three jobs had 117 voids of 800, not 222, and no miss.
- **`MPI_Comm_create_from_group`** under Open MPI 5 voided 186 of 192 trials. The test that follows a miss now asks that the delay
  be among the causes. All 192 were right, and the 186 were misses once the delay's cause was taken from their records.

## Still open

- `step_clocks.charged_ns` lets any `profiler` cause pass.
- `test_mpi_states.py` counts a hypervisor's voids towards the fifth. That is the stricter way. Its witness has no queue time, and
  a fault test shares its program.
- A job that `unstalled` voids is not searched for wrong answers, since its program has no witness.

## A check of the later changes, by reading

Another model read each change to an existing test from 352d29d to a54411c, and held it against 352d29d and the release, 4885796.
It built and ran nothing, so it saw no test fail. Every patch in tests/history/sabotage/ still applies.

### Looser than at 352d29d

Of these, only the test that follows a miss was in the release in this form.

| Test | What now passes | What is stricter |
| --- | --- | --- |
| `UnusualGenerationsAreRefusedLast...` | Full walks of unusual generations need outnumber ordinary ones 4 times, not 10. The 40 walks after a second are now skims, 0.8 ms of credit for 84 ms, and full walks may never come back. Only one walk is under way at a time. | With skims, 40 times. |
| `DelayPlace`, by a signal | In an op of 50 ms, a delay of 60 ms must be named but need not be sure. Only one of 150 ms must be. | The seeded test allows 5 wrong in 10,000, not in 1,000. Its 600 sure answers are from other ops and samples, so they do not compare. |
| The test that follows a miss in `test_mpi_waits.py` | A void trial in which all ranks slept counts as right if half the delay is anywhere among the causes. That holds for any call, not only `from_group`. So a delay that is listed but not first, which can start this test, cannot fail it there. | Such a trial can be a miss. Before, too many voids failed even a correct product. |
| The team's short wait | Rank 0's wait may be charged as work up to 1 ms, or twice what the witness leaves open. Before, not at all in the five calmest steps. | All ten steps are judged. |
| Rank 0's sockets | Any number of descriptors that are no sockets. | 10 more sockets, where 13 descriptors were allowed. |
| `ASuccessorKnowsCommunicators...` (fault test) | After the old pause of 0.5 s the delay's cause may be `unknown`. Only the new pause of 1.8 s requires a name. | The old pause may drop nothing. |
| A brief stop of a reader on the C API | The link's `stalls` are no longer read. If the path misses node 2, any cause will do, with no witness. | Causes must hold half of the stop. |

### Stricter than at 352d29d or equal, but looser than the release

| Test | What passes that the release failed |
| --- | --- |
| `causes_are_their_links` (fault test) | A pair of causes on the runtime may lack what earlier records charged an op of that name, on any node. That is lastin's own word. In the release a node's cause was the exact sum of its links, though a cause of all had no lower bound. |
| `store_sim` (fault test) | An unsaved entry whose only copy was damaged may stay damaged, if another collector was down or said that it had not caught up. If its writer crashed, that log then skips `verify` and the later checks of its summaries. Its copies are now counted on the disks. |
| Corrin's delays | A miss is excused by other losses on the path that sum to four fifths of the delay, and always in step 0. On the same path the release asked for one stall as long as the delay, but by the record's word. |
| `check_unharmed` | The line "these steps may not be the model's", with any reason and for any program. So a needless doubt passes, and no test requires that line. It has not changed since 352d29d. |

### As strict

- **The `threads` scenario.** A loss that the witness leaves out neither voids nor excuses. But its eight threads are now pinned to
  all eight of its cores, so it leaves none idle.
- `own_clock.Step.culprit`, the root clock's fuzz, the judging of schedules side by side, the simulated histories in their new file,
  `Ledger::barriers`, the reason codes, the waits that now exclude `silent`, and the keeper's test without `die_after_fork=0`.

### Lint and the simulators beside the queue

No check is lost in any build, and the tests that are timed or run alone wait for the lock. But the fault tests' placing has changed.
On 32 cores, up to 14 unbooked jobs run beside them, and "gives way to them" in `.ci/run` is only partly true.

- With autogroups on, `nice` ranks threads only within a session. Each job that `conftest.py` starts has its own, and so has each
  agent and warden. Against those, the whole load weighs as one ordinary session, whatever its `nice`.
- For the same reason the simulations of `test_accounts.py` run at full weight, and they are now unbooked.
- The load shares its session's weight with pytest, and with the schedules' recorders, ranks and standing collectors.

That mostly makes deadlines harder, and so risks failing a correct product. It eases them in one way: `History.elapsed` leaves out
each stall of the recorder of over 50 ms, and load can add such stalls.
