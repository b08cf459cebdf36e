# Properties and fuzzing for the node's own logic

## The problem

Whole-system runs rarely put a clock at its limit, or send a node bytes that no healthy peer would.
So each state machine is also checked against a slow, obvious model of its header's contract
(`tests/record`, `clock`, `tree`, `chain`, `net`), and `tests/fuzz` damages what nodes send.

## How the fuzzer gets past the first check

Random datagrams die in the first decoder, and a damaged copy of a message that has already come is
refused as a repeat. So six real nodes run a small program in virtual time, and a meddler between
them ends each channel, damages one type of message, and frames it again. Most damage swaps one
varint for a small number or one at a decoder's limit, so that the rest still decodes. A node may
fail the run. It may not throw, spin, swell, or hand the store a record that cannot be read back.

It is seeded, not guided by coverage, so that it needs no second compiler and a seed replays.
Its weakness is that the first damage which is noticed ends the run.

## What they found

| Fault | Found by |
| --- | --- |
| A stamp's bounds missed the true time when the wall clock's slew turned round between two readings, since the readings then agree. | The first case of its property. |
| A damaged walk that a node passed on to itself threw out of `flush()`. | Seed 8 of `walk`. |
| A node number past the run's size threw later, in a timer or at the run's end. | Seed 260 of `routed`. |
| A message or trigger that named a later op made a loop. Each walk went round it for 10,000 links, which took over 30 MB on six nodes. A walk now folds where it meets its own link. | Seed 10398 of `mail`, and 10297 of `trigger`. |

Brackets under worst-case drift, contests, trails, rings and channels held. After the fixes, seeds
20000 to 21999 of each target found nothing under ASan and UBSan. Those of `credit`, whose runs are
slow, were cut off after 95 seconds.

## What they do not show

Single messages cannot make a node swell, but a holder of the key that floods it with new barrier,
series or name ids, or with generations far ahead, grows its tables for as long as it goes on.
