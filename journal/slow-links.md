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
sender never waits, so sizes cannot be left to the slow path. It asks for a type's size after the call, since an invalid type would otherwise reach another
error handler.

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

`SlowLink.ItsHostIsNamed` allows one miss in 100. There are 10 in its first 1,200 jobs, but 6 in the first 400, so **it fails with `LASTIN_SEEDS=100`**.
None of them names a link. A model read the inquiries of those six:

| Seeds | Why |
| --- | --- |
| 38, 158, 343 | The delay is about as long as the sender's next work, so the message seems to have waited for its next call. |
| 241 | Only 0.5 of 2.4 ms counts. That fits a neighbour on the same host, which posts its next message with the same tag during the wait. |
| 178 | The fault leaves the clocks 11 ms uncertain, and probably the next step's post then seems to end the wait. The only inquiry came in the last step, and left three suspects. |
| 336 | Three hosts exchange only with each other, and all wait alike. The agents have another network, so echoes tell nothing. |

`alternatives/small_messages_need_no_sender.patch` takes it that a message under 4 KiB never waits for its sender. That finds 38 and 158, and no other of the ten, which would pass the test.
It was not taken, since such a message does wait behind a full queue or for a connection. The simulator has neither, and a real job's healthy link could be named.

Steps that stayed slow after a throttle had ended were looked for, and not seen: LAMMPS went from 5 ms a step to 32 and back to 5.

## Packing

One rank that sent or received a strided type (100,000 single bytes, 160 apart), where the others used contiguous data of that size, read as a slow link,
since the library packs inside the call. The probe now notes a type's extent over its size, and only like layouts are compared.
Its cache knows a type by 32 bits of its handle and its slot, until `MPI_Type_free`. The notes add 4 MB of address space to each segment, which contiguous messages never write.
Without the rule, a real rank that unpacked had 29 of 58 steps put on a link.

That still named a link in 11 of 400 healthy simulated jobs. In each, one rank packed sends that were eager. Its own call was timed by the contiguous message
that it received, but bore the widest layout of the call, and so showed that strided messages are quick.

| A reference's layout | Healthy jobs with a link named |
| --- | --- |
| The narrower of the two ends', unless the call has only that message | None of 1,500 with one packing rank, but 2 of 800 with several. |
| Also none for a send that may be eager, whose time need not include any packing | None of those 800. Chosen. |

Where all ranks pack, a slow host was missed in 9 of 400 jobs, both before and after. The probe notes one layout for each call, so two ends that each
pack some other message can still pass a contiguous one off as strided. No test makes that case.

The host last blamed now settles only a delay that persists, since one long transfer may be a cut at the other end.

## A tenth of the cost in a coupled model

| Guess | Result in the simulator, with two components of six hosts |
| --- | --- |
| The steps' own path holds only the end of another component's work | `alternatives/links_of_other_components.patch` reads that component's barrier too, and changed no figure. |
| Walks that skim pass over most of a step's exchanges | Wrong: with 100 exchanges in a step, the link had 98% or more of the loss. |
| Generations under a millisecond are only sampled, and a link that stays slow makes none unusual | Of 42 drawn models, the five with such a solver and link had 1 to 50%, and in one a healthy host led. |

So a short generation whose cause is a slow message has its place's generations of over 250 us walked for the next half second, and each that finds the link renews that.
Those five then had 50, 87, 89, 96 and 97%. The rest was not traced; generations before the first sample that convicts the link are still not walked.
Scaling the samples up in the reader was not built: it costs no walks, but one sample would stand for 256 generations. The agents' cost on real hosts was not measured,
and the real model that first showed the fault was not run again.
