# Codes for the reasons of dropped and pending generations

## The problem

The interface promises a `reason_code` for scripts, and the design a drop's nodes. Only a sentence existed, so our own tests searched it for words.

## Options

| Option | Why, or why not |
| --- | --- |
| Store a code and a set of nodes beside the sentence | Readers of 0.2 would print those bytes as text, so it needs a new format. Released stores would still need their sentences sorted. |
| The sentence is the stored form, and readers look it up (chosen) | No byte on disk or on the wire changes, and old runs get the same codes as new ones. |

A pending generation's code comes from the run's state, and needs no looking up.

## What can go wrong

A new sentence could be left without a code, and read as `other`. The first table missed two. The MPI simulator's ledger found one at once, since it now counts `other`
as a breach. So does the checker of recorded histories.

An op's error is part of a failure's sentence, and an ocean model may well say "node 30 is dry". Such words are passed over when nodes are looked for, up to the next clause of lastin's own.
An error that itself contains such a clause, as in `; likewise node 3`, would still add that node.
