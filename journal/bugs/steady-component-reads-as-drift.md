# steady-component-reads-as-drift

Fixed. Found by a model testing 4885796.

**How it showed.** A one-rank component's first runs were causes with all of their length. What that left was taken for its early time, so it seemed to drift.

**Fix.** An op's early time is at least its quickest node's mean run, causes included.

**Test.** `tests/query/coupled_test.cpp`.
