# ranking-reads-the-whole-run

Fixed. Found by a model testing the fixes after 535f446. No release has it.

**How it showed.** With an always slow node and a second barrier, `top --by node` took 3 s and 350 MB for eleven steps of 860,000.

**Cause.** The union of charges read and held all records with a cause, whatever the range.

**Fix.** It reads only around the range, and settles a long one in parts. Of 200,000 steps, eleven take 15 MB and 0.05 s, and all take 34 MB.

**Cost.** All of them still take 1.2 s of CPU, for a few hundredths before the union. See [lost-time-once.md](../lost-time-once.md).

**Test.** `expect_charged_once` in `tests/query/charges_test.cpp` holds the parts against the whole. No test bounds the memory.
