# Delays of a millisecond went unexamined where they came densely

**Shown by** `test_a_rank_that_loses_its_core_is_named` under ThreadSanitizer: 16 of 503 losses of 1 to 2 ms read `unexamined`. A solver with generations of 26 us lost over 100 of them a second.

**Cause.** The lottery gave all losses of 1 to 4 ms 100 walks a second between them, though each is promised a name.

**Fix.** A generation that took about a millisecond more than usual is always walked. Its walk takes some tens of microseconds, so the cost is a few percent of time that was lost anyway.
Only delays that a generation's length does not show are still drawn. The budget of CPU time still bounds many barriers at once.

**Test.** `Chains.NameEveryDelayWhereEveryFourthGenerationLosesAMillisecond`. It replaces the test that wanted those walks bounded.
