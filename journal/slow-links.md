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

## Packing

The library packs a strided type inside the call, so a rank that alone used one read as a slow link. The probe now notes a type's extent over its size, and a
reference counts only if its waiter's own messages were about as spread. Receives need that too, so types are cached until `MPI_Type_free`.
Not built: an allowance for each packed byte, which would hide slow links where all ranks pack, and counting pieces by `MPI_Type_get_contents`.

## The host last blamed

The host last blamed settled any doubt for a second, even of one long transfer that a cut at the other end explains. Now it settles only a delay that persists.

## Open: a tenth of the cost in a coupled model

The guess was that the steps' own path holds only the end of another component's work. `alternatives/links_of_other_components.patch` reads that component's
barrier too. It changed no figure, since the simulator does not show the fault: with two components of six hosts, coupled by messages or by a sum every 10 or 100 steps,
the slow host led in all 16 cases, with 71 to 88% of the loss. Not tried: real processes, a coupler, and generations under a millisecond, which are mostly not walked.
