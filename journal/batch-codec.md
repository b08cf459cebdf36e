# The batch codec

This is how walked records are coded. [columns.md](columns.md) has the ordinary generations of format 2.

## The problem

A generation may take 150 bytes on a replica's disk, with the engine's overhead and the summaries.
Trigger to saved must stay under 250 ms, so at 40 generations a second a batch holds 4 to 8 records.
Such a record has one to three chains of three to six links, and about 2 kB as JSON. Entries are
write-once and are repaired one by one, so a batch cannot lean on the one before it.

## What was tried

Both designs encoded 262,144 records of the synthetic night (`bench/night`): 4,096 nodes, four ops
with source locations, a cause in every step and a tie in a third. The figures are bytes a record.
"Rows" is zstd level 3 over 64 kB of batches, which is how collectors pack older entries.

| Design | Batch | Plain | zstd on each batch | zstd on rows |
| --- | --- | --- | --- | --- |
| Varints, deltas, a table of labels | 4 | 174 | 130 | 88 |
| | 8 | 156 | 109 | 84 |
| | 256 | 138 | 80 | 80 |
| Bits, each field against a guess | 4 | 93 | 95 | 69 |
| | 8 | 74 | 75 | 63 |
| | 256 | 56 | 57 | 56 |

The varint encoder is in `alternatives/varint_batch.cpp`. It was about 1.6 to 2 times as fast in batches
of 8 and more, but both pass 200,000 records a second several times over on one core.

## The choice

Bits. They leave half of the budget for the engine's pages and for programs with longer chains or more
names, and they are small on the wire and in a writer's buffer too, where nothing is compressed.

- Most of a record is timing noise, which no compressor removes: about 17 bits for a duration and 15 for a
  wait. A number is written as the change in its bit length and then its bits, so noise costs little
  more than it holds.
- What is not noise is guessed, and costs a bit when the guess is right: an op's typical time, the op
  that follows it, op ids that rise by the same amount in each generation, the trigger's time.
- The chains of a tie mostly join after a link or two, so a later chain refers to the tail of an earlier one.
- The heads of all records come before any chain. `list`, CSV and the overview stop there, and decode
  about three times as fast.
- One function describes the format for both directions, so the two cannot drift apart.

## Wrong guesses

- Row compression was expected to make the packing pointless, since it hides repeated labels and flags
  in the varint design too. It closes the gap from 81 bytes to 19, but no further.
- Unaligned bits were expected to defeat zstd altogether. Labels come near the start of a batch, at one
  of eight bit offsets, and rows still gain a quarter on batches of 4.

## Safety

A decoder that copies shared tails or shared text can be made to expand a few bytes into gigabytes. So
only the first four chains of a record may share, shared text is at most 255 bytes, and lists grow as their
items are read, not by their stated length. 1.4 million inputs under libFuzzer with ASan and UBSan, with
any allocation over 64 MB a failure, found one fault: a cause's excess overflowed for extreme times.
The unit tests repeat a seeded share of such damage.
