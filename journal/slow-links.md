# Naming a slow link under MPI

## The problem

A throttled interface cost 70% of a run, and read `unknown`. A healthy host then led the ranking with a few milliseconds of noise. The walk knew that the call
had outlasted its peers' posts by 42 ms. It did not know whether that was long for such a message, which of the call's messages it was, or whose fault.

## What is usual

| Option | Result |
| --- | --- |
| The call's baseline | It is learnt on the critical path, which always takes the slow link. A link that is slow from the start is never unusual. Not built. |
| Every agent samples messages in each turn | A healthy job pays for ever. With four hosts, most samples still touch the slow one. Not built. |
| The call's length on other hosts, with no second question | The last rank to arrive finds its message there, so any network looks quick. Not built. |
| On suspicion, ask up to 12 hosts for a few runs of that call, with both ends' times | Chosen. Acquittals back off, and have a budget of one a second for each agent. |

## Sizes

No timing tells a large message from a slow link, so the probe now stores one byte beside each send. A receive's count is only its buffer's, and an eager
sender never waits, so sizes cannot be left to the slow path. It asks `PMPI_Type_size` after the call, since an invalid type would otherwise reach another
error handler. A cache would need a wrapper for `MPI_Type_free`.

The first version took a reference's load to be the most of any of its ends. A neighbour of the rank with the large message then showed that "5 MB take 4 us",
and 6 of 300 healthy simulated jobs had a slow link. A suspect's load is now an upper bound, and a reference's a lower one: none in 300.

## Which end

In a ring of four with eager messages, a host and the one opposite explain the program's times equally well. So do both ends of a single slow pair.

| Option | On real processes, with `tbf` |
| --- | --- |
| The round trips of the inquiry's own messages | 60 us to a host whose link was busy 85% of the time. An inquiry follows a message that has just got through, so it finds the queue empty. |
| Also a ping in each of the next six turns | 6 of 12 jobs named, and one wrongly. TCP keeps only about a millisecond in the queue, and an agent that waits for a core looks the same. |
| A third host times three small and three 48 KiB echoes from each suspect, and takes the quickest | Chosen. Noise only adds, and the suspects are compared with each other, so no absolute limit is needed. |

## What is still missed

A message that arrives just after its sender's next call looks like one that needed that call. Messages are paired by time, so the sender's next post with
the same tag has that effect too. Counting messages would settle it, at the cost that mpi-links.md describes.

Steps that stayed slow after a throttle had ended were looked for, and not seen: LAMMPS went from 5 ms a step to 32 and back to 5.

A known wrong answer: packing counts as transfer. One rank that sends or receives a strided type (100,000 single bytes, 160 apart), where the others
use contiguous data of that size, reads as a slow link.

`alternatives/packing_is_no_slow_link.patch` mends that. The probe notes a type's extent over its size, cached until `MPI_Type_free`, and only like layouts are compared.
It also lets the host last blamed settle only a delay that persists, since one long transfer may be a cut at the other end. One test for each fails with the old verdict
and passes with the new, in the release build. It lacks the sanitizers, a clean lint, the other tests of its folders, and a run of its end-to-end test on the old code.
Its cache knows a type by 32 bits of its handle and its slot, and it adds 4 MB of address space to each segment.

A second look found that its code still applies and compiles in all three builds. In the release build the six `SlowLink` tests pass, and so did `test_mpi_slow_link.py` in one run.
`ItsHostIsNamed` is at its limit, but not through the patch: it misses 1 of 100, and puts 92% of the lost time on messages, with the patch (release, ThreadSanitizer) and without (AddressSanitizer).
The patch stays out because it changes the wrapper of every send and receive, and the end-to-end tests of those have not been run with it.

## Open: a tenth of the cost in a coupled model

The guess was that the steps' own path holds only the end of another component's work. `alternatives/links_of_other_components.patch` reads that component's
barrier too. It changed no figure, since the simulator does not show the fault. With two components of six hosts, coupled by messages or by a sum every 10 or 100 steps,
the slow host led in all 16 cases, with 71 to 88% of the loss. Not tried: real processes, a coupler, and generations under a millisecond, which are mostly not walked.
