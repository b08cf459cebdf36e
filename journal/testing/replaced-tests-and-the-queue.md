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
