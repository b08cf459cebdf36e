# delay-at-a-windows-end-counts-twice

Fixed. Found by a model's generated runs, 2 of the first 24. 535f446 has it.

**How it showed.** Two ranks have only one-off delays. Rank 0 lost 400 ms, and `top` charged it 508, of which 108 as standing excess.

**Cause.** A window of the path ends with the first generation past its second, and its causes were taken off the nodes' totals as if spread evenly. A long delay that
crosses the second is booked in the node's next window. So that node seemed too quick before it, and its peer slow.

**Fix.** The last generation's delays are taken off the node's own window in which they ended, and the others off the time before it. A generation that a range cuts is treated alike.
A seldom barrier's folds do not tell when their delays were, so the widest barrier's account stands for them.
Placing them within 20 ms of their end was tried first, and missed those that ended just after the node's window had.

**Test.** `GeneratedCharges.DelaysOfRanksAnywhereInTheirSteps` in `tests/query/charges_test.cpp`.
