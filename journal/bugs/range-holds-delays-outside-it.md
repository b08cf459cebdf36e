# range-holds-delays-outside-it

Fixed. Found by a model testing 4885796.

**How it showed.** A delay in the same window of the totals counted in a range that it was not in. `top --from --to` gave every barrier the same numbers.

**Fix.** See [components-and-gains.md](../components-and-gains.md). Other barriers are read for the time that the main one took.

**Test.** `tests/e2e/test_spells_and_ranges.py`.

Still open: [range-holds-hidden-work-outside-it](range-holds-hidden-work-outside-it.md).
