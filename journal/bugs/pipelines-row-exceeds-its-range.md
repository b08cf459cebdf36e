# pipelines-row-exceeds-its-range

Fixed. Found by a model's generated runs. 535f446 has it.

**How it showed.** Nodes may run eight steps ahead, and one loses 241 ms. For the one step that this held up, which took 211 ms, `top` charged it 241.

**Cause.** The delay began before its generation did, and a cause is charged whole.

**Fix.** A row of a range is no more than the time that the range took.

**Cost.** Adjacent ranges then add up to less than the whole, by what the pipeline took up.

**Test.** Seed 1,271 of `GeneratedCharges.DelaysOfOpsUnderAnyBarriers` in `tests/query/charges_test.cpp`.
