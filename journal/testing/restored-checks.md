# Checks that had become looser

A model that had loosened none of them went through the checks that were looser at 535f446 than at 4885796. [Another read its changes](fifth-finds-after-0.3.0.md#the-second-reading).
Its real runs had four cores, which they shared with up to three schedules, compilers and `make test-sabotage`.

## Made stricter

| Check | It passed | Now | Seen to fail with |
| --- | --- | --- | --- |
| Delays under MPI | Just under half of them on a rank that lost nothing, and all of fewer than ten | `no_waiter_gets_a_delay` judges each. The old check stays. | `delay-is-a-neighbours-stall.patch`, in one of two runs. In the other, on more crowded cores, each neighbour had truly been late. |
| The real burst | 1 saved of 300,000 | Only collectors that are a whole buffer behind may cost any. It runs alone, and still in no sanitizer build. | `burst-has-no-room.patch`. Only taking back the room for open generations dropped nothing. |
| `status` during a held fault | Nearly half of the answers being slow | Each takes under 2 s, unless a collector has a fault too. | `status-is-now-and-then-slow.patch` |
| `store_sim`, after a ruined entry | No `verify`, and no summaries | Every copy's flaw is a ruined entry, and the other blocks' summaries are right. The gate's 200 seeds have no such log, so seed 548 runs too. | A `verify` that calls damage `behind` |
| A chain that goes on | Any earlier generation | That record, or one that it goes on in, holds a run that truly released the last link. | Half of the right generation |
| `(wait)` links | Anything | Some op truly began that long after its sender or its generation's last arrival. Only the simulated burst has such links. | Three times the length |
| A chain that ends at flow control | The distance alone | The op began after that generation's last arrival, and later than its inputs. | Not tried |
| Records with no chain | Any number, outside `expect_sound` | None, but in the two bursts | Not tried |
| `OneDelay` | Any healthy op beside the path | Only one that does not run in every step | Not tried |

None of them failed on the product. The first passed ten times in each of the seven schedules with the solver, and twice under each sanitizer. So did the third, in the six schedules that hold a fault.
The burst passed 21 times: five on two crowded cores, and ten on four that were nearly idle.

### The witness of a rank's lateness

Time off the core cannot judge a single delay. A stall can count as CPU time, and on shared cores a rank that only waits is off its core too, which hid the patch.
So the solver notes when its exchange began. A rank's lateness is the time from the previous call's last entry to then, and from when both ends had begun to the next call.

To learn how often that refuses a right record, it was held against all 178,454 generations of the 70 histories, and not only their 247 with a delay. Those have 63,835 charges of over 1.5 ms.

| The exchanges that count for a rank | Charges refused |
| --- | --- |
| Its own and its receiver's | 30 |
| Its sender's too, as in the gate | 5 |

None was in a step with a delay. Two of the 30 were right, with a stall between the clock reading and the call while the halo was late anyway.
Two others were wrong answers, and 25 more look like them: [a receiver is charged for its sender's wait](../bugs/receiver-is-charged-after-its-call.md). **The check excuses that bug.**
On these cores it would have caught 88 of the 247 delays on a neighbour. In the rest the neighbour had truly been late.

## Restored before

| Check | State |
| --- | --- |
| `unknown` after the pause in `ASuccessorKnows...` | The name is demanded after both pauses. |
| `CoupledGains` | No seed may miss. |
| `Step.verdict` | A `profiler` cause over 1 ms needs a witness, but in generation 1, where it may have the step's length. |
| The brief stop of a reader | The nodes' clocks say whether it was on the path. `unknown` still passes. |
| The accounts' first row | It allows for the stalls that the ranks saw. |
| `OneDelay`'s seeds 1027, 1517 and 1665, and `SlowLink`'s 38 | Open bugs with expected failures: `delays-lost-among-workers`, `one-slow-link-in-100-is-missed`. The other failing seeds of both are only in those pages. |

## Still looser

| Check | What passes |
| --- | --- |
| `status_names_the_missing` | Under MPI, naming nobody behind a cut, if the ranks' logs show no missing arrival |
| `record_blames_the_missing` | Under MPI, `unknown` or a message for a cut. In ten histories it was a message for all six cuts that the path met in `MPI_Sendrecv`, and `unknown` for the four in a collective. That is too few to gate on. |
| `causes_are_their_links` | Under MPI, jitter by the product's own limits. On the runtime, causes that are short by earlier records' charges, and past 32 links any sum in a range. |
| `delays_are_the_cause` | A smaller false cause ahead of a split delay |
| Bare collectives | Any number dropped |
| Slower queues; final output; polls with a window; equally slow nodes | No cause; a 31st step with a doubt; `unknown`; an undercharge |
| A team's wait | The late rank named in one step of ten |
| A strided type | A healthy link in 14 of 58 steps |
| Accounts and steps beside stalls | Any charge up to a rank's stalls, and a quarter of the delay |
| `unstalled` | Wrong answers in the jobs that it discards |
| A call in which all sleep | The delay anywhere among the causes |
| Corrin and the demo | A miss in step 0; a step that lost half as much |
| Neighbouring programs | A needless doubt about steps |
| `step_clocks.py` | Any `profiler` cause |
| The agent | Leaks |

The minor ones in `ranks_test.cpp`, `marked_steps_test.cpp`, `delay_place_test.cpp`, the rest of `recovery_test.cpp` and `open_files.c` were not read.
`test_mpi_pace.py` still judges speed, and the gate runs no patch.

## `make test-sabotage`

Of the 57 patches at 359bbbf8, on four cores that were shared with all of the above, 44 were caught, 12 missed and 1 undecided. Those 13 ran again on six calmer cores, and 7 were caught.
`an-eighth-is-unexplained` was one, but by a check of size that an eighth should not have failed. Six were missed both times. Their causes are guesses from reading.

| Patch | Perhaps since |
| --- | --- |
| `waiter-is-the-cause` | It shows only if the cut finds the path in a collective, as four of ten did. |
| `trust-an-empty-disk` | The reader now has a second doubt, `has_lone_entries`. |
| `signal-by-the-wall-clock` | A thread now withdraws its timer around calls that sleep. |
| `rare-phase-is-one-ranks` | That phase gets its cause in another function than the patched one. |
| `early-sleep-is-what-ran`, `own-time-is-put-on-the-op` | Not looked into |
